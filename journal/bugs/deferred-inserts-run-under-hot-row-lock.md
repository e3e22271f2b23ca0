# Deferred inserts run under hot row lock

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** The row served half as many orders.
- **Cause:** The path for keys with no name skipped the step that runs pending inserts.
- **Fix:** A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending. See [the
  design](../blind-deferral.md).
- **Test:** `test/finds/sale/deferred-inserts-run-under-hot-row-lock.py`.
- **Cost:** None.
