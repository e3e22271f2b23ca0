# An empty query did not commit the pipeline before it

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** The router reported "idle", and the write was lost when the client left.
- **Cause:** The implicit transaction was ended only after a last statement.
- **Fix:** It is ended for an empty string too. PostgreSQL 18 leaves it open and says so, and so does a router in front of it.
- **Test:** `test/finds/clients/write-lost-after-empty-query-ends-pipeline.py`
- **Cost:** None.
