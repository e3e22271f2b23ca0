# A key's check once failed in the test of concurrent operations

Not explained beyond [the earlier inference](../last-answers.md#a-read-that-a-flip-overtakes). The code was read again, and no run was aimed at it.

- **How it showed.** `TestEveryPairOfOperationsAtOnce` once got "a table moved while its foreign key was being checked", a 40001 that applies nothing.
- **What the reading found.** A check that locks enters its group, so a flip waits for it. A check that only reads is repeated if the router knew that the table was moving. That leaves a check that is routed before a move begins and arrives after its flip, and a transaction that keeps one snapshot. Both must fail so.
