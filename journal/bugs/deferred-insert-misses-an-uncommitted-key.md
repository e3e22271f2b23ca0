# A deferred insert missed a key that an open transaction had inserted

- **Found by:** The project's own records.
- **How it showed:** It was answered `INSERT 0 1`, and its `COMMIT` got `40001`. PostgreSQL waits at the insert, and gives `23505`.
- **Cause:** A rehearsal sees only committed rows, and only deferring transactions claim their keys.
- **Fix:** The rehearsal also compares PostgreSQL's count of the entries that it has read from the unique index. If there is one with no visible row, the insert runs at once.
- **Cost:** So does one whose key has just been deleted.
- **What is left:** It is still `40001` for a partitioned table, a key that is `NULLS NOT DISTINCT`, and a search that the planner makes without that index. So it is if the other insert comes second.
- **Test:** `test/finds/hot/deferred-insert-misses-an-uncommitted-key.py`.
