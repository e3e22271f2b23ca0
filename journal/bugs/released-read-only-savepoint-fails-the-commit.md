# A read-only savepoint that was released fails the commit

- **Found by:** An outside test that played random checkouts against one PostgreSQL.
- **Showed as:** `25006` at `COMMIT`, for a transaction that had written two stores, set `READ ONLY` under a savepoint, and released that.
- **Cause:** The `RELEASE` is only owed to each store, and a commit sends what is owed only if settings have changed. So the decision is inserted under the savepoint.
- **Fix:** Open.
- **Test:** `test/finds/sql/released-read-only-savepoint-fails-the-commit.py`
