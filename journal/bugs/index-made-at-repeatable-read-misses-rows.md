# An index made at REPEATABLE READ missed rows

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** After a flip, queries missed rows and a unique index admitted duplicates.
- **Cause:** The migration's snapshot showed a load that had ended, so its index was suspended and never built. One that hid a load would have left an index on a suspended one's file.
- **Fix:** Both get `40001`.
- **Cost:** Such a migration has to be run again if its table's copy has changed phase since its snapshot.
- **Test:** `test/finds/moves/index-made-at-repeatable-read-misses-rows.py` and `TestDDLWhoseSnapshotHidesALoadIsRunAgain`.
