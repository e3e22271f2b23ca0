# Joins sleeper takes another sessions connection

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Five long joins after `pg_backend_pid()` used up a role's `CONNECTION LIMIT` of 10, and another session's read got `40001`.
- **Cause:** A fix caused it. Since e8474eae such a join listens for cancels on a second connection, and the lost cancel was worse.
- **Fix:** **Still open,** and not tried.
- **Test:** `sql/joins-sleeper-takes-another-sessions-connection.py` is expected to fail.
- **Cost:** None.
