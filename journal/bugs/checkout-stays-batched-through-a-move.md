# After a flip, nothing was batched

- **Found by:** The sale day, `TestOrdersThatAreShownIDsOutlastAFlip`, and an outside test run by a model. It came with [the list of safe kinds](../resolved.md), and was in no release.
- **How it showed:** Every order became a holder, and some 2,800 were refused.
- **Cause:** The list had only the access method `heap`. A follower's guard is a method of its own, and a definition is read there ahead of the flip and kept.
  Then the trees of the guard's own nested queries were taken for the statement's.
- **Fix:** Nested queries' trees are left out. Any method will do, since PostgreSQL writes the rows. An obstacle counts only once the owner has named it.
- **Cost:** A table that has one is read twice.
- **Test:** `test/finds/hot/checkout-stays-batched-through-a-move.py`.
