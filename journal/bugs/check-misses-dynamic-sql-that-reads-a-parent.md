# `check` missed dynamic SQL that reads a parent

- **Found by:** A review, run by a model.
- **How it showed:** `check` passed, and after the flip every checkout failed.
- **Cause:** A parent's read was put down to the foreign key unless the statement had newly locked it, and the transaction had that lock already.
- **Fix:** [More scans than the keys' checks need](../observed-tables.md) are a read.
- **Test:** `user/check-misses-dynamic-sql-that-reads-a-parent.py`, and its siblings in `user/check-knows-what-dynamic-sql-has-used.py`.
- **Cost:** None.
