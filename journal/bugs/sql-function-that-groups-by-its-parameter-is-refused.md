# A function in SQL that groups by its parameter is refused

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** After a flip that `check` passed, a spanning SQL function gets `0A000` at every call if it selects a `GROUP BY` expression with a parameter inside `CASE` or `COALESCE`.
- **Cause:** `unfoldedRefs` wraps the parameter only inside `CASE` and `COALESCE`, so the two expressions differ (42803). The survey ignores a store's error.
- **Fix:** open.
- **Test:** `test/finds/routines/sql-function-that-groups-by-its-parameter-is-refused.py`.
