# A backup lacked a later store's large objects

- **Found by** an outside test of backups, run by a model.
- **How it showed.** The row was there, and its document was not.
- **Cause.** Only the first store was dumped.
- **Fix.** So is each other that has large objects or publications. A number in two stores fails the backup, and a role that the first store lacks is named.
- **Test.** `test/finds/backup/backup-lacks-large-objects-of-a-teams-store.py`.
- **Cost.** A comment made directly in a later store is still left out.
