# A waiter hung once its row was in doubt

- **Found by:** a tester, who was a model.
- **Showed as:** while a store was down, an update that was in line for a row, and an insert of the same key, got no answer in a healthy store until the outage ended.
- **Cause:** only a barrier noticed that a prepared transaction's decider is down, and these had passed theirs or needed none.
- **Fix:** during an outage a router asks each other store which of its long waits are for such a transaction, or in line for a row behind one, and gives those `40001`.
- **Cost:** one read of `pg_locks` four times a second, for each router that has such a long wait during an outage.
- **Test:** `test/finds/core/waiter-hangs-once-its-row-is-in-doubt.py`.
