# An interrupted concurrent detach was pending in the owner alone

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** After a `lock_timeout` the partition's rows were gone from the parent, the catalog showed it attached, and nothing could complete it.
- **Cause.** The detach ran a store at a time, and only indexes were brought into line after a failure.
- **Fix.** Each store detaches in turn, the first store last. After a failure the router makes the partition pending in the first store, and the client's `FINALIZE` takes each store on from where it is. After the loss of a router, the same statement again does that. No store is seeded while a partition is pending.
- **Test.** `test/finds/sql/interrupted-detach-concurrently-cannot-be-finished.py`, which fails at 4c74281.
- **Cost.** Each store looks over its whole schema after a concurrent detach.
