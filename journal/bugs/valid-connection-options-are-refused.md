# A router refused clients that PostgreSQL admits

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** Direct TLS, protocol 3.2, `replication=false` and `options=-e` failed.
- **Cause:** The start-up knew only the common forms.
- **Fix:** It takes direct TLS with ALPN, and 3.2 with a cancel key of 32 bytes, and reads `options` as PostgreSQL's switches. Comparing the two showed a wrong answer as well: a driver's `DateStyle=ISO` replaced the order of day and month that `options` had given, where PostgreSQL keeps it.
- **Test:** `test/finds/clients/valid-connection-options-are-refused.py`
