# Regrouping advised a flag that it lacked

- **Found by:** An outside test of this release's fixes, run by a model. No release had it.
- **How it showed:** Beside slow writers, `group apply --move` failed, advised `--evict`, and left its tables in mid-move.
- **Cause:** Its flip [no longer evicts](flip-rolls-back-slow-writers.md) unasked.
- **Fix:** `group create` and `group apply` take the flag. After a refused flip they undo the move, so that they can be repeated.
- **Test:** `test/finds/moves/regrouping-cannot-pass-slow-writers.py`.
- **Cost:** None.
