# TRUNCATE fired a trigger in two stores

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** Its warning came twice, and one that wrote a table failed the statement.
- **Cause.** A parent's store must truncate its children's placeholders too, and those have the triggers.
- **Fix.** They are switched off there for that statement, inside its transaction.
- **Test.** `sql/truncate-fires-triggers-in-every-store.py` and `triggers-fire-as-in-one-statement.py` in `test/finds`.
