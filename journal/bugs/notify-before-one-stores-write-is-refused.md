# NOTIFY before a write to another store is refused (open)

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** `0A000` at `COMMIT`, if the written table has a trigger that notifies too. Nothing is applied.
- **Cause:** A `NOTIFY` that comes first runs in the first store, and then neither store can prepare.
- **Fix:** None.
- **Test:** `test/finds/sql/notify-before-one-stores-write-is-refused.py`, which is expected to fail.
- **Cost:** None.
- **What failed:** Sending the early notifications again in the store that next may notify, and rolling the first store back at `COMMIT`. That was written, and passed this case. But a trigger that only *may* notify then left its store unable to prepare, which refused a transaction that works today. The script has both. Holding the notification in the router instead would miss `SELECT pg_notify(...)`.
