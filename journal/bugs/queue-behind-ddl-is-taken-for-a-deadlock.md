# A queue behind DDL was taken for a deadlock

- **Found by:** `TestEveryPairOfOperationsAtOnce`, which failed in one run of four.
- **Showed as:** `40P01` for every writer of a child table, or for a delete of their parent, while the parent's table was being altered.
- **Cause:** The delete waited for the writers in their store, the DDL for the delete, and the writers' probes stood behind the DDL. One PostgreSQL
  sees such a cycle, and reorders the queue. No store saw this one, and the coordinator could only choose victims. Any locks could form it, with no key.
- **Fix:** The coordinator tells a wait for a holder from a place in a queue. For a cycle that has the latter, the member that is idle in that store
  waits there for a moment, for a lock that every router's backend holds on its own pid. The store then sees the cycle, and reorders the queue itself.
  Making the DDL or the delete start over was weighed and left: neither can always be run again.
  A cycle that lasts 3 s more still gets a victim. That is so if the member is committing, has yet to take its snapshot, or is `SERIALIZABLE`.
- **What that broke:** An outside test of the fix found it hanging for good, when it used a connection that was asleep for `pg_backend_pid()`'s signals.
  Such a connection is now left alone.
- **Test:** `test/finds/sql/queue-behind-ddl-is-taken-for-a-deadlock.py`, `TestCycleThroughAQueueGetsAVictimIfItIsNotReordered`
- **Cost:** One more lock for each connection. The call from routers to coordinators has a new version.
