# A FETCH or COMMIT was audited as an earlier statement

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** `current_query()` in a cursor's function or a deferred trigger gave the last `INSERT`.
- **Cause:** [The stores were told](audit-trigger-stores-the-routers-query.md) only the text of statements whose own code asks.
- **Fix:** They are also told that of a `FETCH`, and of a `COMMIT` or `SET CONSTRAINTS` if a deferred trigger may ask.
- **Test:** `test/finds/sql/fetch-is-audited-as-another-statement.py`.
- **Cost:** A round trip at such a commit.
