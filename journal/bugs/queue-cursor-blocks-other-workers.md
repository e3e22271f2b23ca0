# A cursor over a job queue blocks the other workers

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** With `DECLARE ... LIMIT 1 FOR UPDATE SKIP LOCKED` on a parent, other workers stall or get 40001.
- **Cause.** A cursor [counted for all its matching rows](../parent-locks.md) from the start.
- **Fix.** Its locked rows are looked for after each `FETCH`, as a portal's are after each read. From the fourth on it counts for all its rows, unless it has `SKIP LOCKED` or `NOWAIT`.
- **Test.** `test/finds/sql/queue-cursor-blocks-other-workers.py`.
- **Cost.** A few round trips for each `FETCH`.
