# Any role saw which rows were updated

- **Found by** an outside test of access, run by a model.
- **How it showed.** Dynamic SQL gave the new places of a forbidden table's rows.
- **Cause.** `cleave.latest_place` asked for no privilege.
- **Fix.** The session's role must be able to read the table or an ancestor.
- **Test.** `test/finds/access/any-role-sees-which-rows-were-updated.py`.
