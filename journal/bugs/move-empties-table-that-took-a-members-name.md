# A move emptied a table that had taken a member's name

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** While a move back to the first store was being set up, the application renamed a table of the group and made a new one under its name.
  The move emptied that, and reported equal copies.
- **Cause:** The mover read the group's tables by name, and two steps later installed the capture on whatever had those names. The copy empties each captured table.
- **Fix:** Each store captures the members in its own record, which are OIDs.
- **Test:** `test/finds/moves/move-empties-table-that-took-a-members-name.py`.
- **Cost:** None.
