# Dynamic SQL failed where `pg_locks` is revoked

- **Found by:** A review, run by a model.
- **How it showed:** An ordinary role's insert failed with 42501 if its trigger had dynamic SQL.
- **Cause:** The [sample of its tables](../observed-tables.md) read `pg_locks` with the client's rights.
- **Fix:** It has its owner's. It tells only of the caller's own backend.
- **Test:** `access/dynamic-sql-fails-where-pg-locks-is-revoked.py`.
- **Cost:** None.
