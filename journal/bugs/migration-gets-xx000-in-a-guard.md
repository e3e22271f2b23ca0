# Migration gets xx000 in a guard

- **Found by:** CI, in one of three runs of the seeded test of moves.
- **How it showed:** A migration got "cache lookup failed for index" within `cleave_own_handler_2`.
- **Cause:** [That handler is volatile](../direct-reads.md), so it advances the command counter whenever a table's cache entry is rebuilt. Another session's invalidation can cause that between an index's rows of `pg_class` and `pg_index`.
- **Fix:** `ALTER TABLE` and `CREATE INDEX` run under a savepoint in every store, and again if they fail in the handler. Other DDL in a transaction gets `40001`. In a minute of 24 kinds of DDL beside hundreds of invalidations a second, only a `CREATE INDEX` was tripped. A statement that commits by itself, such as a concurrent index build, runs again too: it is tripped before its first commit.
- **What failed:** No handler avoids it. A stable SQL function crashes where there is no snapshot, PL/pgSQL needs a portal, and a function's volatility cannot differ by session.
- **Test:** `moves/migration-gets-xx000-in-a-guard.py` holds the statement at that point. `moves/nothing-is-lost-at-any-step.py` excuses nothing again.
- **Cost:** Two more round trips for those statements, in each store.
