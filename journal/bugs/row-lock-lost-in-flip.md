# Row lock lost in flip

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** A second client got the locked row in the new store, and its acknowledged update was overwritten.
- **Cause:** A row lock fires no trigger, so it entered its group only if the router saw it in the statement, and only under the group's id of that
  moment.
- **Fix:** The flip asks the store: whoever holds a row lock or a table lock on the group's tables counts as a writer (`cleave.lockers`). The fence
  waits for them, and the hand-over looks again. A statement that the router cannot see into is refused if it has locked a frozen copy.
- **Test:** `test/finds/core/row-lock-lost-in-flip.py`.
- **Cost:** Two more reads of `pg_locks` in the stall. A flip also waits for a direct client's row locks.
