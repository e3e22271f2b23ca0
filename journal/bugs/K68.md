# Some small answers fetch whole tables

Still open, and no fix was tried. The project's own journal admitted it.

- **How it shows.** `LIMIT` beside `FOR UPDATE` or on `UNION ALL`, `NOT IN` and recursive CTEs get 54000 once a table has over 128 MiB.
- **Cause.** No [narrowing](../narrowing.md) covers those forms.
- **Test.** `test/finds/sql/small-answers-fetch-whole-tables.py`, which is expected to fail.
