# A cancel lost an acknowledged savepoint

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `ROLLBACK TO` got `3B001`, and the transaction was gone.
- **Cause.** A store gets a savepoint with its next statement, and a cancel could come between.
- **Fix.** The store reports at once that it has made the savepoint, and a cancel request waits for that.
- **Left.** A direct `pg_cancel_backend` cannot be held back.
- **Test.** `test/finds/sql/cancel-loses-an-acknowledged-savepoint.py`.
- **Cost.** One more packet from the store, and no round trip.
