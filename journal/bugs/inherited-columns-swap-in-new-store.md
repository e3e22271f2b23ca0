# Inherited columns swapped places in a new store

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A table made `LIKE` the heir stored values in the wrong columns.
- **Cause.** `INHERITS` puts the parent's columns first.
- **Fix.** Such an heir is created with a passing first parent that has the columns in their true order. Backups do the same. See [the dump's mends](../mends.md).
- **Test.** `test/finds/operator/inherited-columns-swap-in-new-store.py`, which fails at 4c74281.
- **Cost.** None.
