# A table made under EXPLAIN ANALYZE was in one store

- **Found by** a run of PostgreSQL's own regression suites through a router, by a model.
- **How it showed.** The table could be neither dropped nor moved.
- **Cause.** `EXPLAIN ANALYZE CREATE TABLE AS` fires no event trigger, so in a function nothing recorded it.
- **Fix.** Once the database is split, the router refuses a statement whose functions or arguments have that command, as it does the command by itself. After other dynamic SQL it checks that each new table is in a second store too, which finds a command that was put together from pieces.
- **Test.** `test/finds/suites/table-made-under-explain-is-in-one-store.py`, which fails at 4c74281, and `internal/router/testdata/hidden_ddl.sql`.
- **Cost.** It is refused with 0A000.
