# A plain grant was taken for drift

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** After `GRANT ... ON ALL TABLES` through a router, backups and flips were refused. A grant to cleave's user stopped every move.
- **Cause:** [A fix](reconcile-forgives-a-revoke-on-an-extensions-function.md) compared changes since `pg_init_privs`. That catalog and the objects' owners differ between stores.
- **Fix:** The privileges themselves are compared, without those of superusers and those that everyone has. So a statement through a router always makes the stores agree.
- **Test:** `access/grant-on-all-tables-stops-flips-and-backups.py` and `access/grant-to-a-first-role-stops-every-move.py`.
- **Cost:** None.
