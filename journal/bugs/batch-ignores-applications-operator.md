# Batch ignores the application's operator

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** 104 was stored for 100.
- **Cause:** An operator was known by its name, and the batch has only `pg_catalog` on its path.
- **Fix:** [A store resolves each statement](../resolved.md), and only listed objects are deferred.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/batch-ignores-applications-operator.py`.
