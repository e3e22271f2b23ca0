# A guest's commit in doubt stopped a sale in an unrelated store

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** One store was lost in a restock's commit, and a sale in another stopped for 10 s.
- **Cause:** A guest gave its row back once it was decided, and every batch then waited for it to finish.
- **Fix:** At first it kept its row until it was finished. Now [only the batches under way follow it](../stay.md), and only in the stores that both write.
- **Test:** `test/finds/hot/guest-in-doubt-stops-sales-in-unrelated-stores.py`.
