# NOTIFY before a write to another store is refused (open)

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** `0A000` at `COMMIT`, if the written table has a trigger that notifies too. Nothing is applied.
- **Cause:** A `NOTIFY` that comes first runs in the first store, and then neither store can prepare.
- **Fix:** None, and no code was tried. The router would have to keep the notification until the transaction's store is known, and send it again after each retry and rollback to a savepoint. A mistake there would lose it silently.
- **Test:** `test/finds/sql/notify-before-one-stores-write-is-refused.py`, which is expected to fail.
- **Cost:** None.
