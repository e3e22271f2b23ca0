# REINDEX waited for its own transaction

- **Found by:** Running Lemmy's migrations in a move.
- **How it showed:** With two stores seeded, `BEGIN; ALTER TABLE t ...; REINDEX TABLE t` never ended, and kept the table locked.
- **Cause:** The router listed the table's indexes with their definitions on a connection of its own, and `pg_get_indexdef` waited for the client's lock.
- **Fix:** In a block it only asks which tables have a failed index, which takes no lock.
- **Test:** `TestTeamsKeepDeployingWhileTheirTablesMove`.
