# Checkout passes held table lock

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** An update was answered under another client's `LOCK TABLE`, and an order committed at a price that it had read meanwhile.
- **Cause:** A rehearsal is a `SELECT`, which such a lock lets through. Only transactions that were rehearsed before the lock failed.
- **Fix:** Each rehearsal of a write asks for the lock that the write would (`cleave.open_table`). A transaction now defers only while it is blind:
  any statement that uses a table first runs all that is pending. See [the design](../blind-deferral.md).
- **Test:** `test/finds/hot/checkout-passes-held-table-lock.py`.
- **Cost:** One `LOCK` in each rehearsal.
