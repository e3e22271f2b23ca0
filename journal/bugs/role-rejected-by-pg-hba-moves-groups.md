# A rejected superuser flipped a group

- **Found by** an outside test of access, run by a model.
- **How it showed.** Its command was taken.
- **Cause.** A command needed no login to a store.
- **Fix.** It is admitted as a session is.
- **Test.** `test/finds/access/role-rejected-by-pg-hba-moves-groups.py`.
