# An ON CONFLICT with no such index was stored

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** `INSERT 0 1`, where PostgreSQL gives `42P10`.
- **Cause:** Any `WHERE` was taken to imply a partial index's predicate, which only the planner can tell.
- **Fix:** Only a whole index counts.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/on-conflict-with-no-such-index-is-stored.py`.
