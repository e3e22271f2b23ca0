# A locked table never got its stand-ins

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `TRUNCATE` and then `INSERT` got `40001` on every try.
- **Cause:** They are made on another connection, which waited for that transaction's lock.
- **Fix:** That connection goes on trying for a minute, and so has the lock once the transaction has failed.
- **Cost:** The first try still gets `40001`, once for each table and store.
- **Test:** `test/finds/routines/locked-table-never-gets-its-stand-ins.py`.
