# `currval` and `lastval` were misread in odd places

- **Found by:** an outside test of clients and SQL, run by a model.
- **How it showed:** `mine.currval(x)` gave the built-in function's value. `currval(f(column))` got 42703, or took the column from `pg_class`. `FROM currval(..)` and `FROM now()` got 0A000, and `CASE ... ELSE lastval() END` lost its column's name.
- **Cause:** The router knew the calls by their last name alone, evaluated the argument beside `pg_class`, and put a cast where only a call may stand.
- **Fix:** A call is replaced only if it surely means the built-in function and names no column. The rest are left to the store, like stored code. In `FROM` the value goes inside `COALESCE`, and `NameResults` looks through `CASE` and `COLLATE`.
- **Test:** `test/finds/sql/currval-is-misread-in-odd-places.py`.
- **Cost:** A call by column, or one that an overload on the `search_path` may take, is refused unless its own transaction drew the value in that store. So is a replaced call among several in `ROWS FROM`, as before.
