# An extension's script was taken for a function's DDL

- **Found by** a comparison with one PostgreSQL 18, made while the repeating of DDL was being changed.
- **How it showed.** `CREATE EXTENSION earthdistance CASCADE` in a `DO` block got 0A000, about an `ALTER EXTENSION` of `cube`.
- **Cause.** Each store runs an extension's script itself, so its commands are struck from the record. An `ALTER EXTENSION` inside the script was kept.
- **Fix.** The script's commands are told by their settings. That also keeps the caller's earlier commands, which have the same call stack.
- **Test.** The string with `CREATE EXTENSION cube` in `internal/router/testdata/hidden_ddl.sql`.
- **Cost.** None.
