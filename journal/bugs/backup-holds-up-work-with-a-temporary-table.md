# Backup holds up work with a temporary table

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `DROP TABLE IF EXISTS` of a missing table waited for a whole backup.
- **Cause:** It is broadcast as DDL, and waits for the lock that keeps DDL out.
- **Fix:** **Still open,** and not tried.
- **Test:** `operator/backup-holds-up-work-with-a-temporary-table.py` is expected to fail.
- **Cost:** None.
