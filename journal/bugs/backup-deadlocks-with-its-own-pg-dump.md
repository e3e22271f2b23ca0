# Backup deadlocks with its own pg dump

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Beside a `TRUNCATE` twice a second, each `cleave backup` failed after 10 s.
- **Cause:** `pg_dump` locks the tables on its own connection, and so queues behind whoever waits for the backup's locks.
- **Fix:** **Still open.**
- **What failed:** Starting `pg_dump` at once, and starting over if it waited a second, never ended on a busy machine. Two designs were dropped unbuilt. A dump before the locks would give large objects and extensions' rows of another moment. A dump after the rows would need them spooled, since the schema comes first in the file.
- **Test:** `operator/backup-deadlocks-with-its-own-pg-dump.py` is expected to fail.
- **Cost:** None.
