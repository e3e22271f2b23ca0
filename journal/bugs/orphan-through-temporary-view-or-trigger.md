# An orphan was committed through a temporary view or trigger

- **Found by:** An outside test of SQL, run by a model.
- **Showed as:** A lone write got `23503` and its orphan stayed. With a deferred trigger there was no error at all.
- **Cause:** Temporary relations are in no catalog, so the plan showed no key.
- **Fix:** No write commits in its own pipeline. A temporary table's deferred triggers are fired before the commit, and key triggers fail inside it.
- **Test:** `test/finds/sql/orphan-through-temporary-view-or-trigger.py`, and `test/finds/core/commit-keeps-its-safeguards.py`
- **Cost:** A round trip or two.
