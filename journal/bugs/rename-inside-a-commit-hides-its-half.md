# A rename inside a commit hid its other half

- **Found by:** A reading of [the fix for earlier renames](join-sees-half-after-table-gets-another-name.md), by a model.
- **How it showed:** A schema was renamed while a decider was slow to commit. Until the participant was committed too, a reader of the new name skipped it.
- **Cause:** The participant was already prepared, with a mask of the old name, and the router's last check was behind it.
- **Fix:** Before it commits, the renaming transaction marks the tables' stores with the old and new names, waits out a lease, and then waits for the participants that
  are prepared with the old names. Every commit, a batch's too, adds the new names to its own, and gets `40001` if one appears during its `PREPARE`.
- **Test:** `test/finds/core/rename-inside-a-commit-hides-its-half.py`, and two schedules in `internal/commit/xact/commit_test.go`.
- **Cost:** Renaming a schema or a partitioned table, or `SET SCHEMA`, takes 0.7 s more, with its locks held. DDL that may rename loads the catalog once more. A decision waits for its participants' leases.
- **What failed:** Checking the names again before the decision left this much. On paper, keeping every `PREPARE` out by a lock could deadlock with a commit that is prepared in one store and not yet in another.
