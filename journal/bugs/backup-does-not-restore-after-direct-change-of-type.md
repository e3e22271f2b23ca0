# A backup did not restore after a direct change of a type

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After `ALTER DOMAIN ADD CONSTRAINT` or `ALTER TYPE ADD ATTRIBUTE` on a direct connection to the first store, a backup exited 0 and its rows did not fit its schema.
- **Cause:** A backup took whatever only the first store has for harmless, unless it was on a moved table.
- **Fix:** A domain's number of checks, and the number of fields of a type or of a table that is used as one, are among the facts that must agree. The backup is refused until they do.
- **Test:** `test/finds/tools/backup-does-not-restore-after-direct-change-of-type.py`.
- **Cost:** An index lookup for each relation when schemas are compared.
