# A restore called a team's function as the superuser

- **Found by** an outside test of backups, run by a model.
- **How it showed.** An unused `array_remove` ran.
- **Cause.** The script's own code ran with every schema on its path.
- **Fix.** [The path stays empty](../backup.md#the-order-and-the-path).
- **Test.** `test/finds/backup/restore-calls-a-teams-function-as-the-superuser.py`.
