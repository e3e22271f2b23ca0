# A move undid a change to an extension's function

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** With `earth()` in kilometres, a moved table's writes stored metres.
- **Cause:** `pg_dump` writes only `CREATE EXTENSION`, and nothing of `pg_catalog`.
- **Fix:** Seeding and backups carry each function of an extension, and replace those that differ in the same version. They also carry the application's functions in `pg_catalog`. A store that was seeded earlier is not mended.
- **Test:** `moves/move-undoes-a-change-to-an-extensions-function.py`.
- **Cost:** A backup has the text of its extensions' functions.
