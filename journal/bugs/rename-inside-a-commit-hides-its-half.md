# A rename inside a commit hides its other half (open)

- **Found by:** A reading of [the fix for earlier renames](join-sees-half-after-table-gets-another-name.md), by a model.
- **Shows as:** A schema is renamed while a decider is slow to commit. Until the participant is committed too, a reader of the new name skips it.
- **Cause:** The participant is already prepared, with a mask of the old name, and the router's last check is behind it.
- **Fix:** None. Checking the names again before the decision left this much. The rename would have to wait for prepared participants, and keep out
  those that were checked before it. That was not built.
- **Test:** `test/finds/core/rename-inside-a-commit-hides-its-half.py`, which is expected to fail.
