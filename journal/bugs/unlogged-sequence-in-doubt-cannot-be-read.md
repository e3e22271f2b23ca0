# An unlogged sequence whose `CREATE` was in doubt at a failover could not be read for a while

- **Found by** a reading of the repair of unlogged sequences, by a model, and then reproduced.
- **How it showed.** `nextval` failed with `XX001`, from the `COMMIT PREPARED` until the new primary's first checkpoint had written the sequence's page. No value was wrong.
- **Cause.** A standby keeps that page in memory, and a promotion copies the blank file. The supervisor locks such sequences until it has repaired them, but it cannot name one that is not committed.
- **Fix.** The repair no longer waits for a checkpoint. The supervisor reads the log backwards, and makes each page from its record, before it tells the others that it is the primary.
  It waits 250 ms for that, and then goes on in the background. So only a `CREATE` that has been in doubt for more log than is read in that time could still meet the error.
- **Not chosen.** No SQL takes an exclusive lock by OID. To hold the promotion until the checkpoint ends would stop all of the store's writes for that long.
- **Test.** `test/finds/stores/unlogged-sequence-in-doubt-cannot-be-read.py`.
- **Cost.** None. The supervisor now knows the layout of a sequence's page and record, which is the same in PostgreSQL 15 to 18.
