# An interrupted concurrent detach was pending in the owner alone

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** After a `lock_timeout` the partition's rows were gone from the parent, the catalog showed it attached, and nothing could complete it.
- **Cause.** The detach ran a store at a time, and only indexes were brought into line after a failure.
- **Fix.** The router makes the partition pending in every store, the first store first, and then runs `FINALIZE` in all of them as one transaction. Whatever interrupts that, the client's own `FINALIZE` completes it. No store is seeded while a partition is pending.
- **Test.** `test/finds/sql/interrupted-detach-concurrently-cannot-be-finished.py`, which fails at 4c74281.
- **Cost.** `FINALIZE` waits for every older snapshot in each store, and not only for the table's users.
