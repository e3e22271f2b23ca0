# Ids show out of order after an unseen lock (open)

- **Found by:** The project's own records (K10, K11 and K27).
- **How it shows:** A checkout is shown an id after its deferred update. A rival locks the row, leaves it unchanged, draws a later id and commits
  first. A reader that pages by id misses a row.
- **Cause:** Such a lock leaves no version, so its router must report it. It cannot if the lock is in dynamic SQL, in a function's upsert or on a
  direct connection, or in the 0.1 s before it hears that the table is deferred.
- **Fixed so far:** No read depends on that report any more: see [the design](../blind-deferral.md).
- **Not built:** The row's `xmax` shows a locker, but the queue's own scouts and every foreign key's check overwrite it. Reporting all dynamic SQL as
  a lock would fail every ticket beside it. Giving no id before the commit would unbatch every ORM.
- **Test:** `test/finds/hot/ids-out-of-order-after-unseen-lock.py`, expected to fail.
