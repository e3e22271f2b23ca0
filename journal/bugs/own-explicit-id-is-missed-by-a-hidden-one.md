# A hidden id missed its transaction's explicit one

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** `INSERT 0 1` and then `40001`, where PostgreSQL gives `23505`.
- **Cause:** A drawn id makes no claim, and was looked for only among stored rows.
- **Fix:** Two inserts into one table are deferred together only if they claim the same keys.
- **Cost:** The second runs at once.
- **Test:** `test/finds/hot/own-explicit-id-is-missed-by-a-hidden-one.py`.
