# A policy failed every commit of an answered insert

- **Found by:** Comparing 90 inserts under policies with one PostgreSQL. No release had it.
- **How it showed:** The insert was answered, and `COMMIT` got `40001`, at each retry too. PostgreSQL either stored the row or raised an error at the statement.
- **Cause:** The batch had the client's time zone and styles only if a policy also read a custom setting, and never its `search_path`.
  And the rehearsal stopped at the first permissive policy that held, while PostgreSQL takes them in another order, and met one that raised an error.
- **Fix:** Each row carries the styles, as a trigger's step does. A policy with `current_schema` runs at once. The rehearsal evaluates every policy.
- **Test:** `test/finds/hot/policy-fails-every-commit-of-an-answered-insert.py`.
