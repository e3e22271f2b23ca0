# A rename failed the writers of a key's other table

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** They waited, and got `42P01` or `42703`.
- **Cause.** A key's function spells its table's names, and went on with its old body after the migration had replaced it.
- **Fix.** It locks the table first, and calls its successor if it has been replaced by then.
- **Test.** `test/finds/sql/rename-fails-writers-of-the-keys-other-table.py`.
- **Cost.** A subtransaction and a look-up in each check. Not timed.
