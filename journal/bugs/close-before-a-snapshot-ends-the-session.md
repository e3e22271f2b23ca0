# Closing a held cursor first ended a `REPEATABLE READ` session

- **Found by:** An outside test of d156896f.
- **Showed as:** `40001` for the first query, every time, and then `57P02`.
- **Cause:** PostgreSQL takes a snapshot for every utility statement but a listed few, and `CLOSE` is not among those. The router did not count it, and later tried an import where a snapshot had been taken.
- **Fix:** `CLOSE` takes the transaction's snapshots. So does `DEALLOCATE`, the only other such statement that passed no store's routing.
- **Cost:** None.
- **Test:** `test/finds/core/close-before-a-snapshot-ends-the-session.py`
