# Dynamic lock passes deferred update

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A seat was given twice (K11, and K10 likewise).
- **Cause:** A lock that changes nothing leaves no version, and the router did not see this one.
- **Fix:** A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending. See [the
  design](../blind-deferral.md). The order of ids is [another entry](ids-out-of-order-after-unseen-lock.md).
- **Test:** `test/finds/hot/known-k11-dynamic-lock-passes-deferred-update.py`.
- **Cost:** A checkout that reads or really writes a table after its update now holds the row.
