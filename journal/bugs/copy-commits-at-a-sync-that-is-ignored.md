# A `COPY` committed at a Sync that PostgreSQL ignores

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** Its rows stayed although a later statement of the pipeline failed. libpq sends such a Sync after every Execute.
- **Cause:** The router looked at the message after the Execute to see whether the statement was a whole transaction.
- **Fix:** It does not look ahead of a `COPY FROM`. So a client that sends nothing until it is asked for the data is now asked, too.
- **Test:** `test/finds/clients/copy-commits-at-a-sync-that-is-ignored.py`
