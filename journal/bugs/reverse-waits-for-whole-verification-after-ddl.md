# A reversal waited for a whole verification after any DDL

- **Found by:** An outside test at 20 million rows, where a `COMMENT` made `cleave reverse` take 143 s.
- **Cause:** Every table that DDL had locked was in doubt, and only a flip settled doubts.
- **Fix:** [Doubts have grades](../proofs.md#grades-of-doubt), and the mover settles them by itself.
- **Test:** `test/finds/moves/reverse-waits-for-whole-verification-after-ddl.py`, and `TestAFlipDoesNotWaitForWhatRewritesNoRow`.
