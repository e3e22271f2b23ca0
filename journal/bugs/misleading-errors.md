# Statements that PostgreSQL accepts failed with misleading errors

- **Found by** a run of fault tests, by a model.
- **How it showed.** Once a second store had the schema, three statements failed: an insert by a role with a column grant (42501), a SQL function over a temporary table (42P01), and the commit after a key was dropped under a deferred check (42883).
- **Cause.** The router wrote a default of `now()` into the insert, as a column that the role may not name. The other stores checked the function's body, and have no temporary table. The router kept the dropped key's checks, and called its function.
- **Fix.** A table that has `INSERT` granted by column keeps its defaults, and its store is told the time. The other stores do not check a function's body while the session has temporary tables. DDL forgets the checks of the keys that it has dropped.
- **Test.** `TestSharingTheTimeRunsNoCodeAsSuperuser`, and the end of `internal/router/testdata/schema.sql`.
- **Cost.** Such a table in the first store makes its transactions take that store's time.
