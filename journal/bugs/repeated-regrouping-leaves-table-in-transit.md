# A repeated regrouping left a dropped table in its transit group

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A moved group dropped a table with `--move`, and the command was interrupted. Repeated, it exited 0 and moved nothing.
- **Cause:** The table was now in neither the old nor the new declaration, so the transit group kept it, and no change was seen.
- **Fix:** That of [the stranded sequence](failed-regrouping-strands-a-sequence.md). The table is then bound for the first store again.
- **Test:** `test/finds/moves/repeated-regrouping-leaves-table-in-transit.py`.
- **Cost:** As there.
