# Keys between stores give errors that PostgreSQL does not

Still open. The project's own manual admitted it.

- **How it shows.** A transaction that inserts a child and then updates its parent deadlocks with a waiting delete. A `REPEATABLE READ` delete gets 40001 for a child that has gone since its snapshot. `SKIP LOCKED` gets 40001 for a parent with a new child. Nothing is applied in any of them.
- **Cause.** A remover holds the parent's row while it waits for the key's lock, where PostgreSQL has one lock for both. A router cannot look past a snapshot, or make a store skip a row.
- **What was tried.** A statement that only locks now [gives its rows back](../parent-locks.md) while it waits. A delete outside a transaction block that is the deadlock's victim is rolled back and run again, once, which `test/finds/sql/queue-behind-ddl-is-taken-for-a-deadlock.py` shows. In a block it would need a savepoint in every store, and to take back its notes and cascades, and that was not built.
- **Test.** `test/finds/sql/keys-give-errors-that-postgresql-does-not.py`, which is expected to fail.
