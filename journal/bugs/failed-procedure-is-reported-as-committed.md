# A procedure that failed was reported as committed

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** A serialization failure came back as `08007`, "the transaction was committed".
- **Cause:** The router's own wait for the standbys is a commit, and set the client's outcome.
- **Fix:** Only the commit of the client's transaction sets it.
- **Test:** `test/finds/stores/failed-procedure-is-reported-as-committed.py`
- **Cost:** None.
