# A table's code could write other tables as the mover

- **Found by** the project's own records, as a suspicion, and then by trying it.
- **How it showed.** A check's function inserted rows into another table while its own was copied. Triggers, foreign keys and the placeholder's guard were all skipped.
- **Cause.** The code runs with its owner's rights, but on the mover's connection, which is in the replica role.
- **Fix.** After each statement that runs such code, the store counts the transaction's writes to other tables, and rolls it back if there are new ones. The move then shows that as its problem.
- **Test.** `TestATablesCodeCannotWriteAnotherTableAsTheMover`.
- **Cost.** Two reads of `pg_locks` for each such statement. A table whose check writes another table cannot be moved.
- **DDL too (N38).** Such code could make a view in the follower alone, and no stray was noted. The event trigger now refuses DDL by any role but the mover's, under a confined statement. `TestATablesCodeCannotRunDDLAsTheMover` holds that.
- **Left.** `session_user` is still the mover's, as a subscription's is its owner's.
