# Reset in function reaches one store

- **Found by:** An outside test of SQL, run by a model.
- **How it showed:** After `SET LOCAL timezone` and a function's `RESET timezone`, another store committed a time nine hours off.
- **Cause:** The router read back the settings whose source was the session, which one that has been reset is not.
- **Fix:** It also reads back each that the transaction's log names.
- **Test:** `sql/reset-in-function-reaches-one-store.py`.
- **Cost:** None.
