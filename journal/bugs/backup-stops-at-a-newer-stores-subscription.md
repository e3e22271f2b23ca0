# A restore stopped at a newer store's subscription

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** The script of a database of PostgreSQL 15 stopped at `streaming = parallel`, before the materialized views.
- **Cause:** [Adding subscriptions](restore-lacks-subscriptions-and-a-later-stores-roles.md) caused it. They had `pg_dump`'s text, with the options of their store's version.
- **Fix:** The backup writes them itself. The restore leaves out, with a warning, the options that its server lacks and an owner that it refuses. Any other error waits for the end.
- **Test:** `tools/backup-stops-at-a-newer-stores-subscription.py`.
