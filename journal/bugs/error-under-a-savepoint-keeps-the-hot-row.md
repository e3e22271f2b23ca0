# An order kept a hot row after an error had undone its update

- **Found by:** An outside test of [renewals](../renewals.md), which caused it, run by a model.
- **How it showed:** The row's other buyers waited until that client went on.
- **Cause:** Under a savepoint, its ticket and its stake outlast the error, and were renewed.
- **Fix:** A failed transaction is not renewed. A rollback of all its updates ends their stakes and tickets.
- **Cost:** Others still wait 1 s. An order that pauses for longer before its `ROLLBACK TO` can lose the place that it had before the savepoint.
- **Test:** `test/finds/hot/error-under-a-savepoint-keeps-the-hot-row.py`.
