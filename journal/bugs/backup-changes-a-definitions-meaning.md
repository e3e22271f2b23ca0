# A backup could change a definition's meaning (N29, N30)

- **Found by** the project's own records.
- **How it showed.** A view that compared `citext` both as itself and as text was restored with one comparison (N30). Under a database's own formats of dates, intervals and floats, nothing changed (N29).
- **Cause.** `USING` cannot name its operator's schema, so no path restores both.
- **Fix.** The script ends by comparing each such definition's operators and functions with the source's, and fails with their names. On another major version that is a warning.
- **Test.** `test/finds/backup/restore-keeps-meanings-or-says-so.py`. A moving table's code gets its owner's formats on purpose, and was not tried again.
- **What is left.** A function whose `search_path` only the application sets runs under another in the restore, since no catalog records that one. The backup warns where it can tell. `pg_dump` of one PostgreSQL restores other values too, with no warning ([`experiments/limits`](../../experiments/limits/one_postgres.py)).
