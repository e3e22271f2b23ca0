# `pg_stat_statements` failed dynamic SQL at a failover

- **Found by:** a tester of the fixes for slots and origins, who was a model.
- **Showed as:** a trigger that executes a row's text got `40001`.
- **Cause:** a fix took that extension's reset for a means that the application had added.
- **Fix:** the extensions that only inspect or mend the server do not count for that. A call by name still does.
- **Cost:** none.
- **Test:** `test/finds/clients/statistics-extension-fails-dynamic-sql-at-a-failover.py`.
