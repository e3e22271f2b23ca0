# A cursor over a job queue blocks the other workers

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** With `DECLARE ... LIMIT 1 FOR UPDATE SKIP LOCKED` on a parent, other workers stall or get 40001.
- **Cause.** A cursor [counts for all its matching rows](../parent-locks.md) from the start.
- **Fix.** Still open. Portals are searched after each read, and `FETCH` could be too.
- **Test.** `test/finds/sql/queue-cursor-blocks-other-workers.py`, which is expected to fail.
- **Cost.** It came with the fix that keeps children off locked parents, which was the worse bug.
