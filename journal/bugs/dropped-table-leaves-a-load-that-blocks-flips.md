# A dropped table left a load that blocked flips

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** The group could never flip again.
- **Cause:** A batch began a load for a table that had been dropped since its snapshot.
- **Fix:** It checks under a lock that the table is still captured, as a backlog does. An upgrade removes such loads.
- **Cost:** None.
- **Test:** `test/finds/moves/dropped-table-leaves-a-load-that-blocks-flips.py`.
