# A joined group of citext lost rows

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A sum was 15 for 215.
- **Cause.** A join's equality narrowed a table below its `GROUP BY`, although it told apart values that the grouping merged. Filters did the same.
- **Fix.** A test passes a grouping only if equal values are identical, or it compares by the column's own type and collation (`join/grouped.go`).
- **Test.** `test/finds/sql/joined-group-of-citext-loses-rows.py`. `TestValuesOfEveryType` in `test/differential` has each built-in type that can move.
- **Cost.** Any other such subquery is fetched whole.
