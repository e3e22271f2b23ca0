# Monitoring restarted an index build

- **Found by:** An outside test, run by a model.
- **How it showed:** A query of index sizes in the target, once a second, kept a move from ending.
- **Cause:** As in [the hot table's copy](hot-table-never-finishes-its-copy.md).
- **Fix:** The same.
- **Test:** `moves/size-query-restarts-the-index-build.py`.
- **Cost:** That query waits for the build.
