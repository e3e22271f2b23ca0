# Nobody may alter group after its role changes

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Neither team could run DDL on the group.
- **Cause:** Every store judges DDL by the group's role, and one that the group had left kept the old role.
- **Fix:** Only the first store, the owner and the follower judge it.
- **Test:** `test/finds/tools/nobody-may-alter-group-after-its-role-changes.py`.
- **Cost:** None.
