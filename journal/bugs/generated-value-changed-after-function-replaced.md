# Generated value changed after function replaced

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A stored tax of 20 was 25 after the flip.
- **Cause:** The relay deletes and inserts a row, so the follower computed the value again.
- **Fix:** Once DDL may have changed a function or a text search configuration that a table uses, or a repair has found it to differ, the table is
  *carried*: the relay's transaction makes the generated columns plain for itself alone, and stores the owner's values.
- **Test:** `test/finds/moves/generated-value-changed-after-function-replaced.py`, and `TestGeneratedValuesAreTheOwners`.
- **Cost:** The relay's workers take turns at a carried table. A logical subscriber of its follower is sent the generated columns too.
- **What failed:** Comparing again before the flip is not enough, since any later update would change the value. Carrying every generated column would
  slow common tables, and break their subscribers.
