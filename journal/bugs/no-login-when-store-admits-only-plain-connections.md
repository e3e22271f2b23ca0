# Nobody could log in to a store with TLS on and `hostnossl` rules

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** Every login failed, and `status` said that all was well.
- **Cause:** With `sslmode=prefer`, libpq and the driver try again without TLS after a refusal. The connections that a router opens for its clients did not.
- **Fix:** They try the other way after a refusal by `pg_hba.conf` or a failed handshake, and after nothing else, so that a full server is not asked twice.
- **Test:** `test/finds/tools/no-login-when-store-admits-only-plain-connections.py`
