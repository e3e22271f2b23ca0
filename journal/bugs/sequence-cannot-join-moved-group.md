# Sequence cannot join moved group

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** The command failed with "the tables of group cleave-transit-... have been dropped".
- **Cause:** A move refused a group with no table.
- **Fix:** It refuses only one with no table and no sequence.
- **Test:** `test/finds/tools/sequence-cannot-join-moved-group.py`.
- **Cost:** None.
