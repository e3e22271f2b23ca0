# A long statement's name was not cut

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** `26000` from `EXECUTE` or `DEALLOCATE` of a name that Parse had given.
- **Cause:** SQL keeps 63 bytes of a name, and the router kept all of one from the protocol.
- **Fix:** It keeps 63 bytes of a statement's, a portal's, a user's and a database's.
- **Test:** `test/finds/clients/long-statement-name-is-not-cut.py`
