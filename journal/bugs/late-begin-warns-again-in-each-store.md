# A BEGIN after another statement gave a warning in each later store

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** "there is already a transaction in progress", at a later statement.
- **Cause:** The `BEGIN` was logged for its modes, and replayed after each store's own.
- **Fix:** Only its modes are logged, as `SET TRANSACTION`.
- **Cost:** None.
- **Test:** `clients/late-begin-warns-again-in-each-store.py`
