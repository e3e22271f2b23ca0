# DDL on the database failed in a store with another name

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `ALTER DATABASE`, `GRANT ON DATABASE` and `ALTER ROLE ... IN DATABASE` got 3D000, or changed another database of that server.
- **Cause.** The statement went to every store as it stood.
- **Fix.** Each store gets its own database's name (`ddldatabase.go`). DDL on the server's other databases, `CREATE DATABASE` included, runs in the first store alone.
- **Test.** `test/finds/tools/database-ddl-fails-when-store-has-another-name.py`, and the end of `internal/router/testdata/schema.sql`.
- **Cost.** A function that names the database is refused with 0A000 if some store's has another name.
