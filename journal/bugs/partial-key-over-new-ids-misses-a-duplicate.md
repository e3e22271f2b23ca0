# A partial key over new ids missed a duplicate

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** `INSERT 0 1` and then `40001`, where PostgreSQL gives `23505`.
- **Cause:** The id was left to the batch, so the index's predicate saw a null.
- **Fix:** An id that any index evaluates is drawn at the statement.
- **Cost:** That order takes a ticket.
- **Test:** `test/finds/hot/partial-key-over-new-ids-misses-a-duplicate.py`.
