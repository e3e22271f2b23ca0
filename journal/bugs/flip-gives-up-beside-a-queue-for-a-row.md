# A flip gives up beside a queue for a row inside PostgreSQL (N48)

- **Found by** reading, and since reproduced: 40 clients each keep a row that no key names for 25 ms.
- **Cause.** Each waiter is inside the group already. The queue takes a second to drain, and a hold may last 400 ms if P5 is to allow for a failover too.
- **Still open.** `test/finds/moves/flip-gives-up-beside-a-queue-for-a-row.py`. With `--evict` the flip went through at its fifth attempt, and failed 2 of 462 transactions.

None of these was built:

| Option | Why not |
| --- | --- |
| A longer hold | It holds every writer of the group, so a failover in it would break P5. |
| After a hold that failed, let in only as many of the stragglers' kind as drained in it | A router cannot tell which row such a statement will pick. Those for other rows would wait as long as the queue takes, which breaks P5 in the same way. |
| Cancel the waiters in the hold, and run them again on the new owner | The likeliest fix. It serves only transactions that have done nothing before, and takes a connection to the store for each. |
