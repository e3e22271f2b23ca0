# Check passes a serializable reader that rolls back

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Such a reader of both stores passed.
- **Cause:** Only commits were recorded.
- **Fix:** So is the rollback of a `SERIALIZABLE` transaction.
- **Test:** `operator/check-passes-a-serializable-reader-that-rolls-back.py`
- **Cost:** None.
