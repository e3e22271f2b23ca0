# A role that bypasses row security outlived cleave

- **Found by** an outside test of backups, run by a model.
- **How it showed.** It was in a restored backup, and stayed after the removal.
- **Cause.** Nothing left it out, or dropped it.
- **Fix.** Both now do.
- **Test.** `test/finds/backup/role-that-bypasses-row-security-outlives-cleave.py`.
