# A migration at the end of a copy lost the updated rows

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A move verified and flipped, and 20,000 of 50,000 rows were gone. A reversal did the same after a reload.
- **Cause:** Before DDL that checks rows, a router deletes a loading copy's stale rows. It read their keys in one statement and deleted in the next, with no lock. In between the mover had read those rows afresh, and it verified the copy before the deletes committed.
- **Fix:** `cleave.drop_stale_rows` locks the table's row of `cleave.loads`, so the load cannot reach its replay first. The whole transaction is one message, so a paused router holds nothing.
- **Test:** `test/finds/differ/migration-at-the-end-of-a-copy-loses-updated-rows.py`, `differ/reversal-loses-rows-updated-during-a-reload.py`, and `BROKEN_UNLOCKED` in `models/flip.pml`.
- **Cost:** The end of a table's copy waits for that delete.
