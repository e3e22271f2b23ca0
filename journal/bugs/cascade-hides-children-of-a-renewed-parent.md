# A parent that a cascade had deleted seemed to have no children once it was inserted again

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** In a sale, a query found none of the rows that a deferrable key had let stay.
- **Cause:** A deferred new row is known to have no children, unless its transaction may have deleted a parent. That test left out what foreign keys delete.
- **Fix:** A plan lists those changes too.
- **Cost:** Such a transaction defers nothing.
- **Test:** `test/finds/hot/cascade-hides-children-of-a-renewed-parent.py`.
