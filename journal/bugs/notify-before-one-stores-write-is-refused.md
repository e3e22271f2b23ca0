# NOTIFY before a write to another store was refused

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** `0A000` at `COMMIT`, if the written table has a trigger that notifies too.
- **Cause:** A `NOTIFY` that came first ran in the first store, and then neither store could prepare.
- **Fix:** If any function notifies, the router holds a transaction's `NOTIFY`, or its bare `SELECT pg_notify(...)`. It sends them ahead of the first statement that may notify, in that one's store, or else at the commit.
- **What failed:** Sending them again in the second store, and rolling the first back at `COMMIT`. That cannot keep the first store's writes.
- **Test:** `test/finds/sql/notify-before-one-stores-write-is-refused.py`.
- **Cost:** A round trip for a held `pg_notify`. If triggers in two stores may notify, and only the second does, an earlier `NOTIFY` is now refused. `cleave check` blocks the flip for such a transaction in any case.
