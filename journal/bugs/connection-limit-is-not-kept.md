# CONNECTION LIMIT was not kept

- **Found by** an outside test of access, run by a model.
- **How it showed.** Six sessions under a limit of 2, and none under a limit of 1.
- **Cause.** Stores counted pooled connections, and nobody counted sessions.
- **Fix.** Each router holds an advisory lock in the first store for each such session, and counts them all at a login. It keeps no more of the role's connections than it has sessions.
- **Test.** `test/finds/access/connection-limit-is-not-kept.py`, and "connection limits" in `TestSessionsKeepTheirOwnState`.
- **Cost.** A look at `pg_locks` for each such login, and more new connections for such roles.
- **Also.** Pinning a connection for each session was rejected: those sessions would end at a failover, and never be batched.
