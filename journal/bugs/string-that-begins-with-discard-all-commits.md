# String that begins with discard all commits

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** `DISCARD ALL; INSERT ...` committed, where PostgreSQL gives `25001`.
- **Cause:** The router looked only for a transaction that had begun in a store.
- **Fix:** It also refuses in a string of several statements, and after a statement that was deferred.
- **Test:** `clients/string-that-begins-with-discard-all-commits.py`.
- **Cost:** None.
