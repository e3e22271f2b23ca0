# Ids show out of order after an unseen lock

- **Found by:** The project's own records (K10, K11 and K27).
- **How it shows:** A checkout is shown an id after its deferred update. A rival locks the row, leaves it unchanged, draws a later id and commits
  first. A reader that pages by id misses a row.
- **Cause:** Such a lock leaves no version, so its router must report it, and could not name one in dynamic SQL or in a function's upsert.
- **Fix:** A plan marks every upsert with a condition. After dynamic SQL that speaks of a row lock, the router asks the store in which tables the
  transaction may hold one. No read depends on the report: see [the design](../blind-deferral.md).
  Locks that no router can report are [another entry](ids-out-of-order-after-direct-lock.md).
- **Test:** `test/finds/hot/ids-out-of-order-after-unseen-lock.py`.
- **Cost:** A round trip after such dynamic SQL. If its transaction writes, orders that have been shown an id under any row of those tables get `40001`.
