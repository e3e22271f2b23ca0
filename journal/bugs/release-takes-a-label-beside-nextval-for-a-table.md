# `release` took a label beside `nextval` for a table

- **Found by:** A review, run by a model.
- **How it showed:** A release was refused for a trigger that only logged the word `'customers'`.
- **Cause:** The fix of [a missed `regclass`](release-breaks-triggers-that-name-a-view-or-a-regclass.md) took any string for a name if its statement looked something up.
- **Fix:** A draw from a named sequence that stays does not count as looking up. Other look-ups still do, since they may take their names from anywhere in the statement.
- **Test:** `teams/release-takes-a-label-beside-nextval-for-a-table.py`.
- **Cost:** None.
