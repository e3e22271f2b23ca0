# Read only transaction writes hot row

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** The update was committed.
- **Cause:** The rehearsal's own transaction began under the local value.
- **Fix:** A transaction that sets it defers nothing.
- **Test:** `test/finds/hot/read-only-transaction-writes-hot-row.py`.
- **Cost:** None.
