# A row variable gets garbage for its system columns

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** In spanning code, `ctid` or `tableoid` of a variable that holds a row (from `SELECT * INTO`, a loop, or `NEW`) belongs to no row. An update by it changes nothing, a delete by `<>` removes too much, and `check` passes it.
- **Cause:** Rows pass as text, and `refuseSystemColumns` looks only at `NEW` and `OLD` themselves.
- **Fix:** A system column of any variable is an obstacle, unless that is a record and all that fills it selects the column by name.
- **Test:** `test/finds/routines/row-variable-gets-garbage-for-system-columns.py`.
