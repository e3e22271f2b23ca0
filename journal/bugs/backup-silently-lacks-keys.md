# A backup silently lacked keys

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The restored table took duplicates.
- **Cause.** The test for unbuilt indexes read the present, and `pg_dump` an earlier snapshot.
- **Fix.** The test runs in the transaction whose snapshot `pg_dump` gets, for seeding too.
- **Test.** `test/finds/operator/backup-silently-lacks-keys.py`, which aims at the window in each of several moves, and fails at 4c74281.
- **Cost.** None.
