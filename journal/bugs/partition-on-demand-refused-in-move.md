# Partition on demand refused in move

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The call got `0A000` ("has or had rows").
- **Cause:** The check runs after the function has ended, and took the new partition for an old table with rows.
- **Fix:** A table that the same transaction has made may join a group in the store that owns the group. Its rows can be nowhere else.
- **Test:** `test/finds/moves/partition-on-demand-refused-in-move.py`.
- **Cost:** None.
