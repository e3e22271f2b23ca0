# An unlogged sequence whose `CREATE` is in doubt at a failover cannot be read for a while (open)

- **Found by** a reading of the repair of unlogged sequences, by a model, and then reproduced.
- **How it shows.** `nextval` fails with `XX001`, from the `COMMIT PREPARED` until the new primary's first checkpoint has written the sequence's page. No value is wrong.
- **Cause.** A standby keeps that page in memory, and a promotion copies the blank file. The supervisor locks such sequences until it has repaired them, but it cannot name one that is not committed.
- **Why it is open.** No SQL takes an exclusive lock by OID, so a lock after the commit leaves a gap. To hold the promotion until the checkpoint ends would close it,
  but would stop all of the store's writes for that long, which `TestNewUnloggedSequencesSurviveAPromotion` rightly forbids. Neither was built.
- **Test.** `test/finds/stores/unlogged-sequence-in-doubt-cannot-be-read.py`, which is expected to fail.
