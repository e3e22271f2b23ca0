# A store's URL that worked in `psql` failed in cleave

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** `init` failed for `keepalives`, `gssencmode` or `hostaddr`, and advised to check the password. Several hosts were refused if only the first had a port, or one was IPv6, and a Unix socket was refused with no cause.
- **Cause:** The driver sends each parameter that it does not know to the server as a setting, and `net/url` reads one host.
- **Fix:** Each of libpq's parameters is honoured, ignored if it only tunes, or refused by name. The hosts are cut out before `net/url` reads the rest. In the same file, a path that begins with `~` or `$`, and a size with a leading zero, are now refused, since each was silently misread.
- **Test:** `test/finds/tools/no-login-when-store-admits-only-plain-connections.py`, `TestEachMistakeIsReportedWithItsLine`
