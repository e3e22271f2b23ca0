# Some indexed queries fetched a whole table

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `54000` for one customer's latest order by `DISTINCT ON` or a window, and for keys from an array or JSON.
- **Cause.** No condition or key passed those forms.
- **Fix.** A condition passes to a column that is a key of the `DISTINCT ON` and of every window, by the rules for `GROUP BY`. Keys may be a strict expression of one column, or the elements of an array column. Filters may name arguments, and list a JSON array.
- **Left.** The elements of a JSON column narrow nothing, as the manual says.
- **Test.** `test/finds/sql/latest-row-for-one-key-fetches-whole-table.py`, and `reads.sql` and `indexed.sql` of `test/differential`.
- **Cost.** None.
