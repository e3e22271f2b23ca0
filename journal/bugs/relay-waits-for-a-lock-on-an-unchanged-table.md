# The relay waited for a lock on a table with no changes

- **Found by:** Reading.
- **How it showed:** After a sliced backlog or a rolled-back migration, an exclusive lock on that table stopped the whole group's relay, once that had to read the layouts again.
- **Cause:** An `xmax` on a table's row in `cleave.captured` was taken for DDL in progress. A row lock and an aborted update leave one too.
- **Fix:** Only DDL sets that `xmax`, and it counts only if that DDL runs or has committed.
- **Test:** `TestALockOnATableWithNoChangesHoldsNoBatchUp`.
