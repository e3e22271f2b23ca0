# A table made under EXPLAIN ANALYZE was in one store

- **Found by** a run of PostgreSQL's own regression suites through a router, by a model.
- **How it showed.** The table could be neither dropped nor moved.
- **Cause.** `EXPLAIN ANALYZE CREATE TABLE AS` fires no event trigger, so in a function nothing recorded it.
- **Fix.** Once the database is split, the router refuses a statement whose functions or arguments have that command, as it does the command by itself.
- **Test.** `test/finds/suites/table-made-under-explain-is-in-one-store.py`, which fails at 4c74281.
- **Cost.** It is refused with 0A000. A command that a function puts together from pieces is not seen.
