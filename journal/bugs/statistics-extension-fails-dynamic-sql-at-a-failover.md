# `pg_stat_statements` fails dynamic SQL at a failover

- **Found by:** An outside test.
- **Showed as:** With that extension installed, an insert whose trigger executes a text from a row got `40001` at a failover, where it would otherwise run again.
- **Cause:** `pg_stat_statements_reset` counts as a means to act outside the transaction.
- **Fix:** Open.
- **Test:** `test/finds/clients/statistics-extension-fails-dynamic-sql-at-a-failover.py`
