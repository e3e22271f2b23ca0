# DDL passed no barrier

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** `ALTER COLUMN ... USING f()` stored values from before a transaction that its client had seen.
- **Cause:** A broadcast never asked for one.
- **Fix:** DDL passes the barrier of each whole store.
- **Test:** `test/finds/record/ddl-passes-no-barrier.py`
- **Cost:** A barrier in each store.
