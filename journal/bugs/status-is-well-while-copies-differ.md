# Status is well while copies differ

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `status` said "All is well" while the way back was shut.
- **Cause:** It asked only whether there was a verdict.
- **Fix:** Copies that differ are a problem, and a group's status has `differing`. `finish` keeps an old copy that differs. A verdict from before this
  version is made again.
- **Test:** `test/finds/operator/status-is-well-while-copies-differ.py`.
- **Cost:** None.
