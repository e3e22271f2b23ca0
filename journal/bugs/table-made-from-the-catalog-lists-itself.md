# A table made from the catalog listed itself

- **Found by:** An outside test as a new user, run by a model.
- **How it showed:** `CREATE TABLE AS` over `pg_tables` stored an extra row.
- **Cause:** A router creates the table first, and runs the query afterwards.
- **Fix:** A query of the catalog alone runs as it is in the first store. One that also uses the application's tables, and names a catalog of relations, is refused.
- **Test:** `test/finds/user/table-made-from-the-catalog-lists-itself.py`.
