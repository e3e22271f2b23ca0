# An idle transaction kept a snapshot

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** `CREATE INDEX CONCURRENTLY` waited for any idle `READ COMMITTED` transaction.
- **Cause:** The unnamed portal of a pipeline's last query stayed open, with its snapshot.
- **Fix:** Every pipeline closes that portal if it has run to its end.
- **Test:** `sql/idle-transaction-blocks-concurrent-index.py`.
- **Cost:** Seven bytes in each pipeline.
