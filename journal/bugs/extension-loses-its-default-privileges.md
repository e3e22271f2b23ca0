# An extension lost its default privileges in a seeded store

- **Found by:** A reading of [another bug](grant-on-all-tables-stops-flips-and-backups.md), by a model.
- **How it showed:** A role got `42501` there for a function that it could call in the first store.
- **Cause:** `pg_dump` takes what default privileges did at `CREATE EXTENSION` for the extension's own doing, if its script grants or revokes anything on that object.
- **Fix:** Seeding copies the privileges of extensions' functions and tables. A backup is as `pg_dump`'s.
- **Test:** `access/extension-loses-its-default-privileges.py`.
- **Cost:** None.
