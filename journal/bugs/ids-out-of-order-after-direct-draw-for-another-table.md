# Ids show out of order after a direct draw for an unrelated table (open)

- **Found by:** Reading, when [the watch for outsiders](../outsiders.md) was designed.
- **How it shows:** A direct client locks a hot row that a key refers to, calls `nextval` on a checkout's sequence, and stores the id in a table that the sequence does not otherwise fill. A reader that pages over both tables misses a row.
- **Cause:** The watch is a trigger on the tables that get the ids, and this one is not known to.
- **Not built:** A lasting body for `nextval` would see the draw. Every plan with a serial default would pay for it, and a flip gives that function another body.
- **Test:** `test/finds/hot/ids-out-of-order-after-direct-draw-for-another-table.py` is expected to fail.
