# Joins sleeper takes another sessions connection

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Five long joins after `pg_backend_pid()` used up a role's `CONNECTION LIMIT` of 10, and another session's read got `40001`.
- **Cause:** A fix caused it. Since e8474eae such a join listens for cancels on a second connection, and the lost cancel was worse.
- **Fix:** That connection is now of cleave's own user. The forwarded cancel ends it, so it need not sleep.
  That takes a function with cleave's rights, which cannot see its caller's. So its argument is a domain, whose check does.
- **Not chosen:** No second connection near the limit, which loses the cancel again. Judging by `session_user`, which misses a `SECURITY DEFINER` function that cancels.
- **Test:** `sql/joins-sleeper-takes-another-sessions-connection.py` and `sql/cancel-of-a-join-takes-the-right-to-signal.py`.
- **Cost:** Each such cancel ends one of the router's own connections, with a line in the server's log.
