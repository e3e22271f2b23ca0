# A function gave another column size in a join

- **Found by** an outside test of faults, run by a model.
- **How it showed.** 100,004 bytes for 1,156.
- **Cause.** Only the statement's own calls of `pg_column_size` were followed.
- **Fix.** A function or operator that reaches it counts as that call.
- **Test.** `test/finds/sql/function-gives-another-column-size-in-a-join.py`.
- **Cost.** It is refused for any fetched argument, even one that it does not measure.
