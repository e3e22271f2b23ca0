# A key kept its old timing after ALTER CONSTRAINT

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A migration that made a key deferrable got a false 23503.
- **Cause.** The transaction used its own catalog only if it had added a key.
- **Fix.** It also does so once a key's names, columns or timing differ, and reads it again after `ROLLBACK TO`.
- **Test.** `test/finds/sql/key-keeps-old-timing-after-alter-constraint.py`; a case of `TestSchemaChangesMatchPostgreSQL`.
- **Cost.** None.
