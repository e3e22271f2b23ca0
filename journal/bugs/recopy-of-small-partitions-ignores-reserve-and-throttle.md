# A copy of small partitions ignored the reserve and the throttle

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** 210 MB were copied in one transaction, with no room.
- **Cause:** A batch judged each table's size alone.
- **Fix:** It copies 64 MB in all, and only 8 MB if there is a limit on rows or no room. The backfill takes the rest.
- **Cost:** None.
- **Test:** `test/finds/moves/recopy-of-small-partitions-ignores-reserve-and-throttle.py`.
