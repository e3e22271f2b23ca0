# A lost router left an index in one store

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** The catalog showed no index, yet inserts got 23505 from it.
- **Cause.** Only the session that began a concurrent build brought the other stores into line.
- **Fix.** The router first records the step in the first store, under a lock (`internal/store/indexstep`). A coordinator that finds the record without the lock waits for the table's DDL to end, and drops what the step has made or dropped in some stores only. It never drops an older index.
- **Test.** `test/finds/sql/index-left-in-one-store-by-killed-router.py`, which fails at 4c74281.
- **Cost.** Each concurrent build, drop or rebuild takes one more connection to the first store, and two commits there.
