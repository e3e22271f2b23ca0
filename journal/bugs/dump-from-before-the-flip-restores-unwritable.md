# A pg_dump from mid-move restored into a database that took no orders

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Writes to tables with a key across the group's border got `55000`.
- **Cause:** The dump has cleave's triggers, which demand a router, and the runbook said to change the backup job only before the first flip.
- **Fix:** The runbook was wrong. It now says the first move, and gives the one statement that frees such a restore. The code is unchanged: refusing the dump would leave an unchanged job with no backup at all.
- **Test:** `test/finds/tools/dump-from-before-the-flip-restores-unwritable.py`, which follows the runbook.
- **Cost:** None.
