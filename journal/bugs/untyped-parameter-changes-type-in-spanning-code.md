# An untyped parameter changed its type in code that spans stores

- **Found by:** a tester, with node-postgres.
- **Showed as:** An upsert that used `$1` in `VALUES` and in `$1 / 2` stored 2 for 2.5.
- **Cause:** A parameter gets its type from its first use. The translation drops `VALUES`, and puts named arguments in order.
- **Fix:** PostgreSQL first describes the client's own text, if that uses an untyped parameter twice.
- **Cost:** A round trip for such a statement, if it is unnamed.
- **Test:** `routines/untyped-parameter-changes-type-in-spanning-code.py`
