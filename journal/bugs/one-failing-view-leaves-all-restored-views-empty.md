# One failing view left all restored views empty

- **Found by** an outside test of backups, run by a model.
- **How it showed.** A division by zero undid every refresh.
- **Cause.** They shared a block, which caught one error only.
- **Fix.** Each failure is kept, and raised at the end of the script.
- **Test.** `test/finds/backup/one-failing-view-leaves-all-restored-views-empty.py`.
