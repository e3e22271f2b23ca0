# Backup lacks table that once inherited from a moved one

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** The table was restored empty, and the sequence started again at 1.
- **Cause:** A store knows only the groups that have been in it. It took the table and the sequence for ones of no group, and gave them to the moved
  group for good.
- **Fix:** The first store, which knows every group, refuses inheritance and new defaults across two groups unless both rest there.
- **Test:** `test/finds/tools/backup-lacks-table-that-once-inherited-from-a-moved-one.py`.
- **Cost:** Two groups that rest in the same later store can no longer begin to share a sequence.
