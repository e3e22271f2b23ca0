# A restore stopped at a newer store's role

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** The script of a database of PostgreSQL 15 stopped at a grant of `pg_maintain`.
- **Cause:** [Adding a later store's own roles](restore-lacks-subscriptions-and-a-later-stores-roles.md) caused it. They may have what only that version knows.
- **Fix:** `psql` shows each such error, and goes on with the rest of the role.
- **Test:** `tools/backup-stops-at-a-newer-stores-role.py`.
