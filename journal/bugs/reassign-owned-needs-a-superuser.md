# REASSIGN OWNED needed a superuser

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** It got `42501` for schema `cleave`, and a `DROP OWNED` that followed dropped the tables.
- **Cause:** Each owner has functions in that schema, and a new owner needs the right to create there.
- **Fix:** A router grants that just before the statement and revokes it just after, in the same transaction. On a direct connection, or inside `DO`, it still takes a superuser.
- **Test:** `access/reassign-owned-needs-a-superuser.py`.
- **Cost:** None.
