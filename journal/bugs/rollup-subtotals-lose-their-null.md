# ROLLUP doubled its rows

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** Subtotal rows came back as copies of the detail rows.
- **Cause.** Columns that follow from a grouped primary key were added to `GROUP BY`, even those inside a grouping set.
- **Fix.** The grouping is read as sets. The key must be in all of them, and a column that is in any is left alone.
- **Test.** `test/finds/sql/rollup-subtotals-lose-their-null.py`; cases of `TestChosenStatements`; `TestRandomForms`.
- **Cost.** None.
