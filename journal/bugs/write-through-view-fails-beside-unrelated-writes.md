# A write through a view failed beside unrelated writes

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** 40001, if the key was `numeric` or `char(n)`.
- **Cause.** [Rows were looked up](replaced-row-is-taken-through-view.md) only by integer, text, `uuid` and `date` columns, and otherwise the whole table counted.
- **Fix.** Numbers other than floats, times, booleans, `char(n)` and `bytea` serve too.
- **Test.** `test/finds/sql/write-through-view-fails-beside-unrelated-writes.py`.
- **Cost.** None.
