# Keys between stores gave errors that PostgreSQL does not

- **Found by:** The project's own manual.
- **Showed as:** A transaction that inserts a child and then updates its parent deadlocked with a waiting delete. A `REPEATABLE READ` delete got 40001 for a child that had gone since its snapshot. `SKIP LOCKED` got 40001 for a parent with a new child. Nothing was applied in any of them.
- **Cause:** A remover holds the parent's row while it waits for the key's lock, where PostgreSQL has one lock for both. The check of children ran on the transaction's snapshot. A new child locks no row that a store could skip.
- **Fix:** A statement that only locks [gives its rows back](../parent-locks.md) while it waits. So does a remover, under a savepoint.
  The check passes over a child that it can no longer lock, and leaves newer rows to the search on a fresh snapshot that already followed it. For `SKIP LOCKED`, another connection locks the busy parents `FOR KEY SHARE` while the statement runs again.
- **What failed:** A lone delete at first only ran again as a deadlock's victim. On busy cores it could take the row back before the writer had woken, and deadlock again.
- **Not chosen:** Taking the keys' locks before the delete, which deadlocks with whoever updates the parent first, and needs the statement's rows in advance.
- **What is left:** The cases in [the manual](../../docs/foreign-keys.md#extra-waits-and-errors), each an error that applies nothing.
- **A later fix (N82):** A cascade at `REPEATABLE READ` first lists the children that it can no longer lock, and passes over those. If one has only changed, the search for newer children still gives `40001`, as PostgreSQL does.
  See `cascade-gets-40001-for-a-child-that-has-gone.py` and `cascade-passes-over-only-children-that-have-gone.py`. A first try, `experiments/keys/skip-gone-children.patch`, put that test in every cascade's statement, and needed rights on partitions.
- **Test:** `test/finds/sql/keys-give-errors-that-postgresql-does-not.py`, and `queue-behind-ddl-is-taken-for-a-deadlock.py` for the lone delete.
- **Cost:** Removing a parent takes a savepoint, one round trip, and one for each key.
