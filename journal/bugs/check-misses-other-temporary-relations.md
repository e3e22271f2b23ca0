# Check missed other temporary relations

- **Found by:** An outside test, run by a model.
- **Showed as:** Six more kinds passed, and got `0A000` after the flip.
- **Cause:** [The first fix](check-passes-a-staging-table.md) read the statement, and knew only a view and `LIKE`.
- **Fix:** A router asks `pg_depend` what the session's temporary relations use, and records the statement that has added to that.
- **Cost:** One more query in the pipeline that lists a session's temporary relations. What an earlier release has recorded of them no longer counts.
- **Test:** `operator/check-misses-other-temporary-relations.py`.
