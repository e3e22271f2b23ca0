# Commits waited without end for a row that had moved

- **Found by:** An audit, run by a model.
- **How it showed:** Eight commits hung after a flip. The fix had no test that failed without it.
- **Cause:** The old store failed every look at the row, which passed for a lock.
- **Fix:** It was made then. The choice is now a function of its own.
- **Test:** `TestAScoutGivesUpOnATableThatHasMoved`.
- **Cost:** None.
