# Upsert lock in function is missed

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A seat was given twice (K27).
- **Cause:** The router looked for that lock only in the text of an `INSERT`.
- **Fix:** A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending. See [the
  design](../blind-deferral.md). For the order of ids it now looks in a `WITH` too. One in a function is [another entry](ids-out-of-order-after-unseen-lock.md).
- **Test:** `test/finds/hot/known-k27-upsert-lock-in-function-is-missed.py`.
- **Cost:** A checkout that reads or really writes a table after its update now holds the row.
