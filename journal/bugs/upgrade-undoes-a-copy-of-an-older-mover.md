# An upgrade undoes an older mover's copy

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** A router restarted with the new version before the movers had. The move whose first copy was under way was undone.
- **Cause:** Older movers are shut out by a check constraint, and they take `23514` for an error that trying again cannot cure.
- **Fix:** The constraint raises `40001`, which a mover waits out.
- **Test:** `test/finds/operator/upgrade-undoes-a-copy-of-an-older-mover.py`.
