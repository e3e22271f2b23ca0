# The notes of DDL grew for ever

- **Found by:** A reading of the code, by a model.
- **How it showed:** `cleave.witnessed` gained a row for each DDL statement in each store, and each check before a flip read them all.
- **Cause:** Only `cleave reconcile` removed any.
- **Fix:** After every 100 schema changes, a mover deletes the notes that no definition refers to.
- **Test:** `TestNotesOfOldDDLAreDropped`.
- **Cost:** One scan of `pg_depend` for each mover, store and 100 changes.
