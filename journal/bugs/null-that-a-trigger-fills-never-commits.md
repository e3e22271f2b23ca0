# A null that a trigger fills in never committed

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** `40001` at each try.
- **Cause:** `NOT NULL` was tested on the statement's value, before the trigger.
- **Fix:** A trigger may not set such a column if the statement does.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/null-that-a-trigger-fills-never-commits.py`.
