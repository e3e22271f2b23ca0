# An open migration of a key stops restore points

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** No point was taken while a transaction that had added a foreign key between stores was open. `status` warns after three.
- **Cause:** That transaction holds rows of `cleave.authority` to keep flips out, and a point locks the table to keep the steps of moves out.
- **Fix:** **Still open.**
- **What failed:** A `SHARE` lock would let the migration be, but also every step that only locks a row, as a relay's does. Those would each need a lock of their own, and one that was missed would give a point that is not one moment. That was read, and not built.
- **Test:** `operator/open-migration-of-a-key-stops-restore-points.py` is expected to fail.
- **Cost:** None.
