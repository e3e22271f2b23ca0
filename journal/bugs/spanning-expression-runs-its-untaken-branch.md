# A spanning expression ran its untaken branch

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `CASE WHEN is_number(s) THEN s::int END` raised `22P02`, and a handler dropped the order.
- **Cause:** A call is planned with its parameters' values, and PL/pgSQL's simple expression without them.
- **Fix:** There each variable is in a stable expression, which the planner cannot fold. So it is under `CASE` and `COALESCE` in a function in SQL. A subquery was tried first, but kept a callee from being inlined, and PostgreSQL 18 then planned that with its values.
- **Test:** `test/finds/routines/spanning-expression-runs-its-untaken-branch.py`.
