# A refused regrouping left a sequence in a transit group

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `group apply --move` divided two tables that share a sequence, and was refused. Applying the first file again succeeded, but the sequence stayed in `cleave-transit-...`, and the group could not move.
- **Cause:** A transit group outside the first store gave up only what a declaration listed, and the sequences of those tables. This one had no table.
- **Fix:** A transit group records the groups that its members leave and join, as its owner (`cleave:g,h`). It gives up all its members to a declaration of any of those. Giving them up to every declaration was rejected, since one team's trip would then block another team's declaration, or be turned round by it.
- **Test:** `test/finds/moves/failed-regrouping-strands-a-sequence.py`.
- **Cost:** While a transit group moves, a declaration of a group that it serves needs `--move`. The refused command still leaves the transit group until the groups are declared again, and says so. A transit group that an earlier version made names no groups, and gives up only what is listed.
