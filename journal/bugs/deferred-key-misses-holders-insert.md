# A deferred key missed a holder's insert

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A holder inserted a child and then its parent, under a deferred key between stores. Its commit got `23503`.
- **Cause:** The parent's insert rode with the commit's own pipeline, which comes after the check of such keys.
- **Fix:** If the commit has keys to check, the riders run first, as the statements of a batch already did.
- **Test:** `test/finds/hot/deferred-key-misses-holders-insert.py`.
- **Cost:** One more round trip for such a holder.
