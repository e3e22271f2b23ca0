# A sequence was lost when its schema was renamed in a flip

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `ALTER SCHEMA ... RENAME` committed between a hand-over and its take-over. The sequence was then used up in both stores.
- **Cause:** A hand-over gives the values by name. DDL enters the groups of the relations that it has locked, and this locks none.
- **Fix:** It enters the moving groups that have a sequence in the schema: in the router, so that it waits out a flip, and in the stores, for any other way of running it.
- **Test:** `TestASchemaWithASequenceIsNotRenamedInAFlip`, and `TestASchemasRenameWaitsOutAFlip` for the router's part. The outside test's own script
  raced the two through 30 flips, and passes, but takes over a minute.
- **Cost:** A flip waits for an open rename.
