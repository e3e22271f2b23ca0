# A cycle through a queue hung a session that had asked for its process id

- **Found by:** An outside test of the fixes, run by a model.
- **Showed as:** Two writers and a `LOCK` waited for good.
- **Cause:** [A fix](queue-behind-ddl-is-taken-for-a-deadlock.md) sent a query on a connection that was asleep for signals, and the session waited for
  its answer.
- **Fix:** That connection counts as in use, such a query has a time limit, and only the store that has the queue is shown the cycle.
- **Test:** `test/finds/sql/queue-behind-ddl-is-taken-for-a-deadlock.py`
- **Cost:** None.
