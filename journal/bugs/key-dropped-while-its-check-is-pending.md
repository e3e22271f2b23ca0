# A key was dropped while its check was pending

- **Found by** PostgreSQL's own regression scripts, run through cleave by a model.
- **How it showed.** `ALTER TABLE` succeeded where PostgreSQL gives 55006.
- **Cause.** Deferred checks wait in the router, so the store saw none.
- **Fix.** The router gives 55006 for `ALTER TABLE`, `CREATE INDEX`, `DROP TABLE` and `TRUNCATE` of a table that has one.
- **Test.** `test/finds/suites/key-dropped-while-its-check-is-pending.py`; a case of `TestSchemaChangesMatchPostgreSQL`.
- **Cost.** None.
