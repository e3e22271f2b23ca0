# A backup did not restore after a direct CREATE TABLE LIKE

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A table made `LIKE` a moving one, `INCLUDING ALL`, on a direct connection put a call of `cleave.seal` into every backup.
- **Cause:** `LIKE` copies statistics objects, and a seal is one. The copy was taken off a temporary table, and off any table made through a router.
- **Fix:** An event trigger takes it off every new table.
- **Test:** `test/finds/tools/backup-does-not-restore-after-direct-create-like.py`.
- **Cost:** None.
