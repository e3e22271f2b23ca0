# A restored view was empty if cleave's login owned it

- **Found by** an outside test of backups, run by a model.
- **How it showed.** It counted no rows on a new server. An event trigger of that role stopped the restore (`backup-does-not-restore-if-cleaves-login-owns-an-event-trigger.py`).
- **Cause.** The script created that role with no powers.
- **Fix.** If it creates the role, it gives it its attributes. A role named `cleave` cannot log in.
- **Test.** `test/finds/backup/restored-view-is-empty-if-cleaves-login-owns-it.py`.
