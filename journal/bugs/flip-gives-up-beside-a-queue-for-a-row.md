# A flip gives up beside a queue for a row inside PostgreSQL (N48)

- **Found by** reading, and since reproduced: 40 clients each keep a row that no key names for 25 ms.
- **Cause.** Each waiter is inside the group already. The queue takes a second to drain, and a hold may last 400 ms if P5 is to allow for a failover too.
- **Fix.** For 10 s after a flip has backed off, a router cancels a statement that waits for a lock in the hold, if it is its transaction's first in the group. It runs that again when the group opens, from a savepoint if the transaction has done anything else in that store.
- **Test.** `test/finds/moves/flip-gives-up-beside-a-queue-for-a-row.py` and `waiter-that-gives-way-is-applied-once.py`.
- **Cost.** A savepoint for such statements in those 10 s, and a cancel's connection for each waiter.
- **What is left.** A waiter that has written the group before, keeps its snapshot, or is a transaction by itself, is [a slow writer](flip-rolls-back-slow-writers.md). Its earlier write has been answered, so it cannot be taken back.
  `flip-gives-up-beside-a-queue-of-writers.py` shows that, and is expected to fail.

None of these was built:

| Option | Why not |
| --- | --- |
| A longer hold | It holds every writer of the group, so a failover in it would break P5. |
| After a hold that failed, let in only as many of the stragglers' kind as drained in it | A router cannot tell which row such a statement will pick. Those for other rows would wait as long as the queue takes, which breaks P5 in the same way. |
