# A backup let direct DDL through, and did not restore

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** It reported success, and had an index on a column that its table lacked.
- **Cause:** [A fix](backup-deadlocks-with-its-own-pg-dump.md) gave the locks up for any waiter.
- **Fix:** After such a dump, the backup fails if the store has seen DDL since its snapshot.
- **Test:** `operator/backup-lets-direct-ddl-through-and-does-not-restore.py`.
- **Cost:** None.
