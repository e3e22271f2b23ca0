# `check` passed a trigger whose dynamic SQL crossed the border

- **Found by:** An outside test, run by a model.
- **How it showed:** `check`, `move` and `flip` passed, and then every insert failed.
- **Cause:** Routers recorded only the tables that analysis names.
- **Fix:** They [observe some runs](../observed-tables.md), and record what the store has counted.
- **Test:** `user/check-passes-a-trigger-with-dynamic-sql.py`, and `user/check-knows-what-dynamic-sql-has-used.py`.
- **Cost:** Two more queries in the pipeline of an observed run.
