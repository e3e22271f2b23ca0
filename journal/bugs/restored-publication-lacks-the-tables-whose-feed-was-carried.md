# A backup lacked carried publications

- **Found by** an outside test of backups, run by a model.
- **How it showed.** No restored publication had the moved table.
- **Cause.** Only the first store was dumped.
- **Fix.** The others' publications are in the script, under the names that their readers use.
- **Test.** `test/finds/backup/restored-publication-lacks-the-tables-whose-feed-was-carried.py`.
