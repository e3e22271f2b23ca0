# A trigger got garbage for system columns

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A trigger that deletes a new row's twins by `NEW.ctid` deleted that row too.
- **Cause:** A row passes as text, which has none.
- **Fix:** A system column of `NEW`, `OLD` or [another variable](row-variable-gets-garbage-for-system-columns.md) is an obstacle, which `check` names.
- **Test:** `test/finds/routines/trigger-gets-garbage-for-system-columns.py`.
