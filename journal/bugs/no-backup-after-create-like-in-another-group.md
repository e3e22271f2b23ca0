# No backup after CREATE TABLE LIKE in another group

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A table made `LIKE` a moved partitioned one matched the pattern of a group in the first store. Every later backup was refused for drift.
- **Cause:** The first store put it in the pattern's group. The other store did not know that group, and put it in its sequence's.
- **Fix:** A new table that draws from a moving or moved sequence passes over a group at rest, as it did over any other, and joins the sequence's. Such a default
  on an older table of another group is refused, unless that is a partition or has some.
- **Test:** `test/finds/moves/no-backup-after-create-like-in-another-group.py`.
- **Cost:** That refusal.
