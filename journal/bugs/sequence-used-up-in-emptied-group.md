# Sequence used up in emptied group

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The first insert got `2200H`.
- **Cause:** A group with no relation on record was taken for one that has just been declared, so the sequence was not restarted in its owner.
- **Fix:** A router's DDL is never a declaration, so it always regroups.
- **Test:** `test/finds/moves/sequence-used-up-in-emptied-group.py`.
- **Cost:** None.
