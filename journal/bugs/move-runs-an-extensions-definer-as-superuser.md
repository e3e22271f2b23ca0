# A move made an extension's function run as a superuser

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** It was `SECURITY DEFINER` and a limited role's. Beside a moved table it read anything. No release had this.
- **Cause:** [A fix](move-undoes-a-change-to-an-extensions-function.md) carried the definition, and not the owner.
- **Fix:** An ordinary owner is carried too, in backups as well.
- **Test:** `access/move-runs-an-extensions-definer-as-superuser.py`.
- **Cost:** None.
