# Ids show out of order after an unseen lock (open in part)

- **Found by:** The project's own records (K10, K11 and K27).
- **How it shows:** A checkout is shown an id after its deferred update. A rival locks the row, leaves it unchanged, draws a later id and commits
  first. A reader that pages by id misses a row.
- **Cause:** Such a lock leaves no version, so its router must report it, and could not name one in dynamic SQL or in a function's upsert.
- **Fix:** A plan marks every upsert with a condition. After dynamic SQL that speaks of a row lock, the router asks the store in which tables the
  transaction may hold one. No read depends on the report: see [the design](../blind-deferral.md).
- **Still open:** A lock on a direct connection. One in a deferred trigger or a procedure that commits, which is reported too early or too late to be
  sure. One in the 0.1 s before its router hears that the table is deferred.
- **Why the store cannot tell:** A finished locker leaves only its id in the row's `xmax`. The check of a foreign key leaves the same there, SQL shows no lock's mode,
  and the next such check overwrites it. So a batch that compared `xmax` would fail orders whenever a child of a product is inserted, and still miss locks.
  Giving no id before the commit would unbatch every ORM. Neither was built.
- **Test:** `test/finds/hot/ids-out-of-order-after-unseen-lock.py`, and `ids-out-of-order-after-direct-lock.py`, which is expected to fail.
- **Cost:** A round trip after such dynamic SQL. If its transaction writes, orders that have been shown an id under any row of those tables get `40001`.
