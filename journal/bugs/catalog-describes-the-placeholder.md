# The catalog described a moved relation's placeholder

- **Found by:** An outside test as a new user, run by a model.
- **How it showed:** A filled view showed as not populated, so a job that refreshes the filled ones skipped it. A whole row of `pg_class` had no rows, and `pg_stats_ext` was empty.
- **Cause:** None of those counted as a fact that only the owner knows.
- **Fix:** They are fetched from the owner. In a function or view, whether a view is populated is refused, once any has moved.
- **Test:** `test/finds/user/catalog-describes-the-placeholder.py` and `user/job-silently-skips-a-moved-materialized-view.py`.
- **Cost:** `n_distinct` and `dependencies` of `pg_stats_ext` come as text.
