# Flip blocked by partition attached in copy

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The follower had a second index, and every flip was refused for drift.
- **Cause:** A suspended index that is not unique was marked invalid, so `ATTACH PARTITION` passed it over and made another.
- **Fix:** Every suspended index stays valid, as the unique ones already did.
- **Test:** `test/finds/moves/flip-blocked-by-partition-attached-in-copy.py`.
- **Cost:** None.
