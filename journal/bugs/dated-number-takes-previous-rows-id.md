# A dated number took the previous row's id

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** A default made of `now()` and `currval` had the id of the row before.
- **Cause.** It was written into the statement, and so evaluated before the serial column.
- **Fix.** That of [the duplicates](insert-select-distinct-stores-duplicates.md).
- **Test.** `test/finds/sql/dated-number-takes-previous-rows-id.py`.
- **Cost.** The same.
