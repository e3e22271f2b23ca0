# Write in a cast outlives rollback

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** What a cast's function wrote survived `ROLLBACK`.
- **Cause:** Nothing judged casts, so the rehearsal ran the function, outside the transaction.
- **Fix:** [A store resolves each statement](../resolved.md), and only listed objects are deferred.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/write-in-a-cast-outlives-rollback.py`.
