# Some indexed queries fetch a whole table (open)

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `54000` for one customer's latest order by `DISTINCT ON` or a window, and for keys from an array or JSON.
- **Cause.** No condition or key passes those forms.
- **Fix.** None has been tried.
- **Test.** `test/finds/sql/latest-row-for-one-key-fetches-whole-table.py`, which is expected to fail.
- **Cost.** None.
