# A subquery that was cast to a time got another column name

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** The result column had another name than on one PostgreSQL.
- **Cause:** The fix for `'now'` in a text wraps the cast's operand in a call.
- **Fix:** The column keeps the subquery's name.
- **Test:** A case in `test/finds/core/stored-now-is-the-stores-own-time.py`.
- **Cost:** None.
