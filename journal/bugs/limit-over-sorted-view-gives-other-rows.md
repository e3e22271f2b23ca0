# LIMIT over a sorted view gave other rows

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `SELECT * FROM largest LIMIT 3` gave arbitrary rows.
- **Cause.** A select with no `ORDER BY` of its own counted as unordered, so each table was limited.
- **Fix.** Columns carry whether a subquery has sorted them, and such a select limits no table.
- **Test.** `test/finds/sql/limit-over-sorted-view-gives-other-rows.py`; cases of `TestChosenStatements`; `TestRandomForms`.
- **Cost.** It fetches the rows whole. Repeat the `ORDER BY` beside the `LIMIT` to narrow it.
