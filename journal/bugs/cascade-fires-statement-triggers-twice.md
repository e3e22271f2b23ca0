# A cascade fired statement triggers twice

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A guard against deleting over five rows let eight go, by two keys.
- **Cause.** Each key's action, and each 10,000 parents, was a statement of its own.
- **Fix.** A key whose tables have such a trigger takes all its parents in one statement. If a second statement reaches that trigger, the client's gets `0A000`, and `cleave check` blocks the move.
  One statement with a CTE for each key would keep the firing, but not across rounds or beside a store's own keys. It was not built.
- **Test.** `sql/cascade-fires-statement-triggers-twice.py` and `triggers-fire-as-in-one-statement.py` in `test/finds`.
- **What the fix broke.** An outside test, run by a model, found that a trigger for `UPDATE OF` another column counted too (`statement-trigger-that-cannot-fire-stops-all-deletes.py`). It no longer does.
