# A paused copy went on filling the disk

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** A target with no room grew by hundreds of MB for a table of 11.
- **Cause:** The relay parked every change there, and never asked for room.
- **Fix:** After a batch that has parked changes for a copy, the relay waits for room as a chunk does. The changes wait in the owner's outbox, which has a cap.
- **Cost:** The group's other tables fall behind meanwhile.
- **Test:** `test/finds/moves/paused-copy-goes-on-filling-the-disk.py`.
