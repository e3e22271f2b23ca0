# A backup deadlocked with its own pg_dump

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Beside a `TRUNCATE` twice a second, each `cleave backup` failed after 10 s.
- **Cause:** `pg_dump` locks the tables on its own connection, and so queued behind whoever waited for the backup's locks. So did the comparison of the stores' schemas, and the dump of a later store's large objects.
- **Fix:** The comparison comes before the locks. If `pg_dump` waits for a second, the backup reads that store's rows into a file, passes its snapshot to a connection with no locks, and dumps again. A later store is unlocked before its dump.
- **What failed:** Starting over if `pg_dump` waited never ended on a busy machine. A dump before the locks would give large objects of another moment. A savepoint could release the locks, but no snapshot can be exported under one.
- **Test:** `operator/backup-deadlocks-with-its-own-pg-dump.py`, which now forces the race in both stores. Its first form is `operator/backup-fails-beside-steady-truncates.py`.
- **Cost:** In that case the first store's rows need room twice.
