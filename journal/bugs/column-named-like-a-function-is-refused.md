# A column with the name of a function was taken for a call

- **Found by:** A reading of the code.
- **Showed as:** `0A000` for `o.total` in a join between stores, if a function `total` took another table's rows and read a table. A trigger's `NEW.total` blocked the move.
- **Cause:** `row.name` calls a function if the row has no such column. The analysis did not know what `row` was, and asked only whether the function's own table had the column.
- **Fix:** It looks up every item of that name in the statement. If each surely has the column, there is no call. It does not follow scopes, so one name for two different items still counts as a call.
- **Test:** `test/finds/sql/column-named-like-a-function-is-refused.py`
