# A procedure that commits locked only the placeholder

- **Found by** a model, in fixing [its kind](../dynamic-reads.md#lock).
- **How it showed.** `EXECUTE format('LOCK %I', t)` and a `COMMIT` succeeded while another session held the moved table.
- **Cause.** Locks are counted when a statement ends, and the commit had dropped them.
- **Fix.** Such a call is refused beforehand if a string that begins with `LOCK` names another store's table, or leaves the name open and an argument gives it.
- **Test.** `test/finds/sql/procedure-that-commits-locks-only-the-placeholder.py`.
- **Cost.** It is refused even if it would not have reached that `LOCK`, or the argument meant something else.
- **Still open.** A name that is computed or in a row, or that a table of the procedure's own store has too. See `uncounted-dynamic-lock-takes-only-the-placeholder.py`, and [what was tried](../dynamic-reads.md#what-no-store-can-see).
