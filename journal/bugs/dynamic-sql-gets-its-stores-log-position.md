# Dynamic SQL got its store's position in the log

- **Found by** an outside test of a fix, run by a model.
- **How it showed.** Beside a moved table, `pg_current_wal_lsn` went back if the call was in a row or in `query_to_xml`.
- **Cause.** The router judges only the text that it sees.
- **Fix.** A later store [refuses the call itself](../dynamic-reads.md).
- **Test.** `test/finds/sql/dynamic-sql-gets-its-stores-log-position.py`.
