# A spanning expression ran its untaken branch

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `CASE WHEN is_number(s) THEN s::int END` raised `22P02`, and a handler dropped the order.
- **Cause:** A call is planned with its parameters' values, and PL/pgSQL's simple expression without them.
- **Fix:** There each variable is a subquery, which the planner cannot fold. So it is under `CASE` and `COALESCE` in a function in SQL.
- **Test:** `test/finds/routines/spanning-expression-runs-its-untaken-branch.py`.
