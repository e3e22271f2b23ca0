# A savepoint before the first query left a transaction one try at its cut

- **Found by:** `TestRandomForeignKeys`, on starved cores.
- **Showed as:** `40001` at the first query, after `BEGIN`, a pause, `SAVEPOINT` and `SET CONSTRAINTS`.
- **Cause:** No snapshot can be imported under a savepoint, and the store that has the transaction's time cannot begin again. So it took a snapshot itself, which cannot be repeated after a slow cut.
- **Fix:** That store rolls back to the first savepoint and releases it, imports a shared cut, and replays the log from there. So does a pinned connection.
- **Test:** `test/finds/record/savepoint-before-a-slow-cut.py`
- **Left:** A transaction that has locked a table, or set several modes, still has one try.
