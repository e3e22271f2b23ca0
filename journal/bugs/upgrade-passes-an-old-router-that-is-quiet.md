# An upgrade passed an old router that was quiet

- **Found by:** An outside test, by a model.
- **Showed as:** It failed every statement from then on.
- **Cause:** An idle router has no lease.
- **Fix:** The upgrade also watches `pg_stat_activity` for its reading of the state, every 3 s.
- **Cost:** From format 10 or earlier, each look at a store can take 6 s if an old process has just stopped.
- **Test:** `operator/upgrade-passes-an-old-router-that-is-quiet.py`.
