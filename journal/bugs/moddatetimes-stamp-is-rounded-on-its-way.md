# `moddatetime`'s stamp was rounded on its way

- **Found by:** Outside tests, run by models.
- **How it showed:** The extension stores microseconds in a `timestamptz(0)`. A copy and a join rounded them, and so did the trigger outside the first store.
- **Cause:** Input and casts apply a column's precision, and a trigger in C does not.
- **Fix:** Such a time never leaves the first store. `check` blocks the table's move, DDL cannot give a moved table the combination, and a write across stores cannot read the column if its target has one that is declared alike. At first every such write was refused, also a `DELETE` by age.
  A join returns it exactly, through a list of a function's columns. A table that an earlier release has moved refuses its updates until the column has no precision.
- **Not chosen:** Lifting `atttypmod` while the relay writes, as it does checks. A partition's ancestors would need it too, and every table with a precision would be copied by one writer at a time.
- **Left:** Rows that were stamped before the trigger was dropped, or copied to another table, [block the move](check-passes-a-value-that-cannot-be-copied.md).
- **Test:** `sql/moddatetimes-stamp-is-rounded-on-its-way.py` and `sql/moddatetime-rounds-after-a-move.py`.
- **Cost:** A subquery for each fetched time that has a precision, only in a schema with such a trigger. Not timed.
