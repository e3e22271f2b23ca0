# A function in SQL that groups by its parameter is refused

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** After a flip that `check` passed, a spanning SQL function gets `0A000` at every call if it selects a `GROUP BY` expression with a parameter inside `CASE` or `COALESCE`.
- **Cause:** `unfoldedRefs` wraps the parameter only inside `CASE` and `COALESCE`, so the two expressions differ (42803). The survey ignores a store's error.
- **Fix:** In a query with `GROUP BY` or `DISTINCT`, a parameter that is hidden from the planner once is hidden everywhere.
- **Test:** `test/finds/routines/sql-function-that-groups-by-its-parameter-is-refused.py`.
