# A stale member made a moved table unreadable

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A move was aborted, and a table was taken out of its group and made an heir of a table in that move's target. Every read of the parent then failed,
  and so did backups.
- **Cause:** Only a group's owner and the first store hear of its new members. The target kept the table in its old group, while the first store gave it to its parent's.
- **Fix:** In a store other than the first, membership of a group that it neither owns nor follows gives way to what DDL implies, as no membership does. That
  holds for heirs, for sequences, and for a table that follows its sequence.
- **Test:** `test/finds/moves/stale-member-makes-moved-table-unreadable.py`.
- **Cost:** None.
- **What failed:** The first fix left the choice to `ON CONFLICT`, which locks a row even if it keeps it, so an idle reconcile wrote. `TestSchemaChangesAfterASplit` showed that.
  On paper, two other ways. To forget the members when a move ends lets a mover that wakes late undo the next move's declaration. To tell every
  store of each declaration needs them all to be up.
