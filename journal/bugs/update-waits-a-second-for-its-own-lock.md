# Update waits a second for its own lock

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** Each such update took a second, so 47 orders were placed where one PostgreSQL places 1,475.
- **Cause:** Only locks by the exact row key were recorded. The update was deferred, and waited for the row to be free.
- **Fix:** No update is deferred in a table that the transaction has locked or written.
- **Test:** `test/finds/sale/update-waits-a-second-for-its-own-lock.py`.
- **Cost:** None.
