# Beside DDL, a cancel lost a savepoint

- **Found by:** Cancelling statements at random moments, beside an `ADD COLUMN` or `DROP COLUMN` every 0.5 s.
- **Showed as:** `ROLLBACK TO` got `40001`, after 26 of 668 cancels.
- **Cause:** A statement that a migration has overtaken waits for the new catalog, to learn what it may have left on its connection. A cancel ended that wait, so the router closed the connection.
- **Fix:** Under a savepoint no cancel ends that wait. The statement has already run by then. The same trial then lost none in 542.
- **Cost:** If a store is lost just then, such a cancel waits for up to 10 s.
- **Test:** `test/finds/sql/cancel-beside-ddl-loses-a-savepoint.py`
