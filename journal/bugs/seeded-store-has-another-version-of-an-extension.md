# Seeded store has another version of an extension

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** With `citext` 1.4 in the first store, a query answered otherwise after a flip, and `ALTER EXTENSION ... UPDATE TO` failed.
- **Cause:** `pg_dump` names no version, so the new store got the default.
- **Fix:** Seeding names the version. `check` blocks a move to a store that has or would get another, unless that runs another PostgreSQL and cannot be given it. A backup restores the default version, as `pg_dump`'s does.
- **Test:** `operator/seeded-store-has-another-version-of-an-extension.py`
- **Cost:** None.
