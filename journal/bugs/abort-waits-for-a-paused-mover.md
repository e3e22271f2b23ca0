# Abort waits for a paused mover

- **Found by:** A reading of the mover by an outside tester, a model.
- **How it showed:** An abort gave up after 20 s and left its capture in both stores, and migrations of the table then waited.
- **Cause:** Only a new stream ended an earlier one's connections, and an abort starts none.
- **Fix:** Removing a capture ends them too, once the store is unpaired. That covers `finish` and the sweep.
- **Test:** `moves/abort-waits-for-a-paused-mover.py`
- **Cost:** None.
