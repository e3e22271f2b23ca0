# A session keyed by its process id read another's rows

- **Found by** an outside test of clients and SQL, run by a model.
- **How it showed.** A policy looked its user up in a table by `pg_backend_pid()`. Ann read Bob's rows, and so did a session that never logged in.
- **Cause.** The call pinned a connection only in a statement that uses no table.
- **Fix.** A statement that may look rows up by the id pins, and is refused outside the first store, where a move is blocked for it. One that stores the id pins if any stored code looks it up, or the router has seen that user do so. A session that stored a pooled connection's id before then is refused its search.
- **Rejected.** Pinning for every call would take pooling from each application whose audit trigger logs the id.
- **Rows from before the first search** have pooled connections' ids. Those connections are closed when they are next borrowed, and a search on one is refused.
- **Test.** `test/finds/sql/session-keyed-by-pid-reads-another-tenants-rows.py`.
- **Cost.** A connection for each such session, which a failover ends.
- **The first fix,** as an outside test of it found, took all but a few uses for lookups, and so refused audit triggers and upserts that log the id. A lookup is now a comparison, a join or a call of a `STABLE` function, with the id itself, a variable that has it or a function that gives it. Test: `test/finds/sql/new-refusals-spare-harmless-code.py`.
- **Also:** this covers that test's script `pinned-session-gets-pooled-pid-beside-moved-table`. An outside test of the first fix wrote `audit-trigger-that-logs-pid-is-refused`, a case of `new-refusals-spare-harmless-code.py`.
