# `EXPLAIN (GENERIC_PLAN)` got a protocol error

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** `08P01`, as for any `$1` in a query string.
- **Cause:** The router sends a query string on as Parse and Bind, and Bind then lacks a value.
- **Fix:** Such a statement goes in the simple protocol. One that spans stores is refused, since its fetches depend on the values.
- **Test:** `test/finds/clients/explain-generic-plan-gets-protocol-error.py`
