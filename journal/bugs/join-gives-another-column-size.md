# A join gave another column size

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `pg_column_size` gave 100,004 bytes for 1,156.
- **Cause.** A fetched value is no longer compressed.
- **Fix.** It is refused for a fetched value, as are `pg_column_compression` and `pg_column_toast_chunk_id`. A function of the application's that calls one on its argument is not seen.
- **Test.** `test/finds/sql/join-gives-another-column-size.py`.
- **Cost.** Such a report must ask each table alone.
