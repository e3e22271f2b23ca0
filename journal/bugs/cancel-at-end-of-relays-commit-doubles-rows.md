# Cancel at end of relays commit doubles rows

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** 100 payments were made, and 114 were there after the flip.
- **Cause:** The relay took any error for a rollback, and applied the same changes again from its old position.
- **Fix:** A batch commits only if the follower's position is the one that it began from. Otherwise the relay starts a new term, which reads the
  position.
- **Test:** `test/finds/core/cancel-at-end-of-relays-commit-doubles-rows.py`.
- **Cost:** None.
