# An empty query did not commit the pipeline before it

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** The router reported "idle", and the write was lost when the client left.
- **Cause:** The implicit transaction was ended only after a last statement.
- **Fix:** It is ended for an empty string too.
- **Test:** `test/finds/clients/write-lost-after-empty-query-ends-pipeline.py`
- **Cost:** None.
