# A restore stops at a newer store's role

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** A store of PostgreSQL 18 had a role of its own in `pg_maintain`. The script of `cleave backup` stopped there in 15, before the materialized views.
- **Cause:** `writeRoles` passes on the statements of that version, where any error stops the script.
- **Fix:** open.
- **Test:** `test/finds/tools/backup-stops-at-a-newer-stores-role.py`.
