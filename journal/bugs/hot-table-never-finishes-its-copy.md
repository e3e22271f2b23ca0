# A hot table never finished its copy

- **Found by:** An outside test, run by a model.
- **How it showed:** Its index build was cancelled every 3 s, while status said that all was well.
- **Cause:** The coordinator warms the follower with a query that waits for the index, and the mover took any waiter for DDL.
- **Fix:** [Only a waiter that holds others up](../giving-way.md) cancels a build, warming waits 100 ms at most, and status names a step that keeps starting again.
- **Test:** `moves/hot-table-never-finishes-its-copy.py`, and `TestOnlyWhatHoldsOthersUpCancelsABuild`.
- **Cost:** A reader of the target waits for the whole build.
