# A direct cancel lost a savepoint

- **Found by:** The project's own records.
- **How it showed:** After `pg_cancel_backend` on a direct connection, `ROLLBACK TO` gave `3B001` for a savepoint of cleave's.
- **Cause:** A store gets a savepoint with its next statement, and the signal came first.
- **Fix:** It gives `40001`, as when a failover takes a savepoint, and so does a `COMMIT`. Nothing is applied. On one PostgreSQL that signal loses the transaction too, by failing the `SAVEPOINT`.
- **Not chosen:** Sending each savepoint at once, which costs a round trip and saves no transaction.
- **Test:** `sql/direct-cancel-loses-a-savepoint.py` forces it with a lock.
- **Cost:** None.
