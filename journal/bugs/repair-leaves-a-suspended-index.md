# A repair did not mend an index that an earlier release had left suspended

- **Found by:** A test of an upgrade in mid-move, with the copies that the last release damages.
- **Showed as:** `verify --repair` read the table again, and the index was still reported.
- **Cause:** A small table is read again within a batch. Its `TRUNCATE` rebuilds a unique index, but leaves it unready.
- **Fix:** Emptying a copy rebuilds the indexes that no load is going to.
- **Cost:** None.
- **Test:** `test/finds/operator/repair-leaves-a-suspended-index.py` and `TestAStoreTakesNoIndexOverThatIsNotKeptUp`.
