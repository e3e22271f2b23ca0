# A pool's reset cost a connection each time

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Each request of an asyncpg application took a new backend.
- **Cause.** `pg_advisory_unlock_all()` releases the router's own lock too.
- **Fix.** For a session that can hold no lock, that lone call is left out.
- **Test.** `test/finds/sql/asyncpg-pool-reset-closes-a-backend-each-time.py`.
- **Cost.** None.
