# CREATE TABLE AS needed INSERT

- **Found by** a run of PostgreSQL's own regression suites through a router, by a model.
- **How it showed.** A role whose default privileges deny it `INSERT` on its own new tables got 42501, which PostgreSQL does not give.
- **Cause.** Once the database is split, the router creates the table empty and fills it with `INSERT`.
- **Fix.** It is refused with 0A000, and a hint that gives the way round.
- **Test.** `test/finds/suites/create-table-as-needs-insert.py`, which fails at 4c74281.
- **Cost.** One more query for each `CREATE TABLE AS`. The statement still does not work for such a role.
