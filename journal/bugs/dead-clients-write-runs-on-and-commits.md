# A dead client's write ran on, and committed

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** `client_connection_check_interval` did nothing. Nor did a notice that could not be sent, which ends PostgreSQL's session under any setting.
- **Cause:** The store checked its own client, which is the router.
- **Fix:** The router polls the socket for a hang-up at that interval while the session is at work, and a failed write counts as one. Either kills the session: a cancel alone would have let the rest of a pipeline run. Without the setting there is no timer.
- **Test:** `test/finds/clients/dead-clients-write-runs-on-and-commits.py`
