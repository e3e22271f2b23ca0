# A pooled connection's id was stored, and its login counted

- **Found by** reading.
- **How it showed.** Two sessions that never asked for `pg_backend_pid()` logged the same id, and one session several. A login trigger that writes, made on a direct connection, counted each pooled connection as a login.
- **Fix.** Any statement that may show or store the id first pins the session's connection to the first store. A router asks for the login triggers before it opens a connection there, from PostgreSQL 17, and opens none while one would write.
- **Rejected.** Giving stored code the id from the login: a later `SELECT pg_backend_pid()` must agree with what was stored, and be found in `pg_stat_activity`. Opening pooled connections with `event_triggers = off`: only a superuser may.
- **Cost.** A connection for each session that logs its id, as on one PostgreSQL. [An earlier fix](session-keyed-by-pid-reads-another-tenants-rows.md) had avoided that by guessing who looks ids up, and that code is gone. One query for each new connection, and none for a statement.
- **The first fix** ended every such session at a failover, which `TestRouterIsReadyForAFailoverAndCostsNothingWhenIdle` caught. One that cannot have seen its id now takes another.
- **Test.** `test/finds/sql/pooled-connection-shows-through.py`.
