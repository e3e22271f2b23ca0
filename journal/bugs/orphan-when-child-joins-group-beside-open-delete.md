# Orphan when child joins group beside open delete

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** A child was inserted in the new store, and the delete committed too.
- **Cause:** The delete held the key's lock in the child's old store, and had entered no group, since the child was in none.
- **Fix:** Setting up a move waits for the open transactions that may hold such a lock.
- **Test:** `test/finds/core/orphan-when-child-joins-group-beside-open-delete.py`.
- **Cost:** That lock looks like any advisory lock, so the set-up of a group that has a key to another store also waits for transactions that hold one
  of the application's.
