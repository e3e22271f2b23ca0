# Spanning code differed in five small ways

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A `ROW` argument was cut short, a `name` argument's collation was lost, a handler caught the router's own `54001`, `statement_timestamp()` in an argument was late, and `too_many_rows` in `plpgsql.extra_errors` was ignored.
- **Cause:** Each was a case that no list had.
- **Fix:** Of the router's own errors, a handler gets only the classes that it raises in PostgreSQL's stead. The other four are refused. A `name` argument is still served if no collation can matter to the function.
- **Test:** `test/finds/routines/spanning-code-differs-in-small-ways.py`.
