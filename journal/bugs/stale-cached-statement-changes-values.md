# An unnamed statement ran as it was once parsed

- **Found by** an outside test of clients, run by a model.
- **How it showed.** '007' was stored as '7' after a temporary table was made again.
- **Cause.** Unnamed statements stayed prepared on pooled connections, under a key that lacked temporary DDL, rollbacks and five settings.
- **Fix.** They never stay prepared. Named ones do not while the session has temporary relations or has changed the schema, and the key has those settings.
- **Test.** `test/finds/clients/stale-cached-statement-changes-values.py`.
- **Cost.** Unnamed statements are planned each time, as in PostgreSQL.
