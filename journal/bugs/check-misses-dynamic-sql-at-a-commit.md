# Check misses dynamic SQL at a commit

- **Found by:** A reading of the project's records, by a model.
- **Showed as:** A procedure that commits, and a deferred trigger, pass and then get `0A000`. `check` names their functions, but only as a cost.
- **Cause:** [The store's counts](../observed-tables.md) are read in the statement's pipeline. A procedure cannot commit in one, and a deferred trigger runs after it.
- **Fix:** **Open,** and not tried.
- **Cost:** None.
- **Test:** `operator/check-misses-dynamic-sql-at-a-commit.py` is expected to fail.
