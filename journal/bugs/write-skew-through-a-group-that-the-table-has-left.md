# A `SERIALIZABLE` writer missed flips through a group that its table had left

- **Found by:** A reading of the router, by a model, and the trial of that lead.
- **How it showed:** A transaction read a table that then joined a group, was flipped, written and reversed, and left the group. Its commit went through, although the store had seen none of those writes as conflicts.
- **Cause:** The table was in the same group as before, so its flips were not looked for. The first guess was wrong: a dropped group's epoch stays in its stores, and in the view.
- **Fix:** A writer gets `40001` if it spans a change of the catalog and two flips.
- **Test:** `test/finds/moves/write-skew-through-a-group-that-the-table-has-left.py`.
- **Cost:** That error also comes when those flips were of other tables, or backed off.
