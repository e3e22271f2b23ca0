# An orphan passed because its key printed like a parent's

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `char(3)` `a` was accepted for the new parent `a  ` of type `text`.
- **Cause.** A child was not checked if its token was that of a parent which the transaction had inserted.
- **Fix.** Such parents are remembered only where both ends have one kind of type. A statement that deletes parents or sets their keys forgets all, since it may have fired no trigger.
- **Test.** `test/finds/sql/orphan-when-unequal-keys-print-alike.py`; a case of `TestSchemaChangesMatchPostgreSQL`; `TestRandomForms`.
- **Cost.** One probe more for children of such keys.
