# A table with a column named `changed`, `last` or `step` was never batched

- **Found by:** An outside test of d156896f.
- **Showed as:** Each update of such a hot table ran at once, so a sale was a convoy.
- **Cause:** The batch's update named its own columns without their alias, which made those names ambiguous.
- **Fix:** They have their alias.
- **Test:** `test/finds/hot/column-named-changed-is-never-batched.py`
