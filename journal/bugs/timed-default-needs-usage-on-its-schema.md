# A default that reads the time needed USAGE on its function's schema

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** An insert got 42501.
- **Cause.** It was written into the client's statement, where its names are looked up as the client.
- **Fix.** That of [the duplicates](insert-select-distinct-stores-duplicates.md).
- **Test.** `test/finds/sql/timed-default-needs-usage-on-its-schema.py`.
- **Cost.** The same.
