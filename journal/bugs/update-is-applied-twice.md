# An update by key was committed twice

- **Found by** an outside test of commits and the barrier, run by a model.
- **How it showed.** `UPDATE 2` added 20 for 10, if the value had a case-insensitive collation or a migration had just widened the key. Behind a rename that left a view, it got `42703`.
- **Cause.** To skip the barrier, the router added a condition on `xmax`, took any tag but `UPDATE 1` for "nothing done", and ran the statement again. No row count proves that.
- **Fix.** That shortcut is gone, and [every other second run](../second-runs.md) was looked at. A value with a collation of its own no longer counts as a unique key's in a join either.
- **Test.** `core/update-by-collated-key-is-applied-twice.py`, `update-behind-a-migration-is-applied-twice.py` and `update-behind-a-rename-with-a-view-gets-42703.py` in `test/finds`.
- **Cost.** An update, delete or lock by key in a crossed table waits for the barrier: one round trip, or up to three beside a commit under way.
