# Idle client blocks row it has not locked

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A restock waited for an idle client that had been told "sold out".
- **Cause:** The queue's grant lasted until the transaction's end.
- **Fix:** A transaction leaves the queue when its statement fails or misses a row, and at a rollback to a savepoint. The locks that it really has
  still hold.
- **Test:** `test/finds/hot/idle-client-blocks-row-it-has-not-locked.py`.
- **Cost:** None.
