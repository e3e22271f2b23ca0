# Backup holds up work with a temporary table

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `DROP TABLE IF EXISTS` of a missing table waited for a whole backup.
- **Cause:** It is broadcast as DDL, and waits for the lock that keeps DDL out.
- **Fix:** While that lock is taken, the first store alone answers a `DROP ... IF EXISTS` of missing relations, or a `CREATE TABLE IF NOT EXISTS` of a present one. Its event trigger refuses one that changes something after all.
- **Not chosen:** Doing so always. That statement is also how an operator drops what only another store has.
- **Test:** `operator/backup-holds-up-work-with-a-temporary-table.py`. It now holds `pg_dump` by a lock, since its search for that process could miss it.
- **Cost:** A round trip for those statements.
