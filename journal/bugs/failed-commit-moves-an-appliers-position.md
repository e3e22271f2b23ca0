# A failed commit moved an applier's position

- **Found by:** an outside test, run by a model.
- **Showed as:** a transaction that failed at `COMMIT` was skipped when the applier resumed.
- **Cause:** the first store was prepared, and `PREPARE` moves an origin.
- **Fix:** [the first store decides](appliers-position-misses-a-moved-table.md).
- **Cost:** the same.
- **Test:** `test/finds/clients/failed-commit-moves-an-appliers-position.py`.
