# A direct cancel lost a savepoint

- **Found by:** The project's own records.
- **How it showed:** After `pg_cancel_backend` on a direct connection, `ROLLBACK TO` gave `3B001` for a savepoint of cleave's.
- **Cause:** A store gets a savepoint with its next statement, and the signal came first.
- **Fix:** **Still open.** Only the error has changed: it is `40001`, as when a failover takes a savepoint, also for a `COMMIT`. Nothing is applied.
- **Not chosen:** Sending each savepoint at once, which would mend it at the cost of a round trip. It was not built.
- **Test:** `sql/direct-cancel-loses-a-savepoint.py` forces it with a lock. `savepoint-does-not-outlast-a-direct-cancel.py` is expected to fail.
- **Cost:** None.
