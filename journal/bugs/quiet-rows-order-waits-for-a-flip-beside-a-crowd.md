# A quiet row's order waits for a flip beside another row's crowd

- **Found by:** A test of [the entrance](../lines.md), which is its cause.
- **Showed as:** 3.7 s at its first insert while a flip was waiting, and 0.4 s with no flip. Nothing fails.
- **Cause:** A flip cannot wait for a long line inside the group, so checkouts wait outside. Their first write does not show which row they will want.
- **Tried:** The entrance used to open after 1 s. A longer line then never shortened, and the flip had to refuse it. One whose first write names its row is let in.
- **Fix:** Open. Waiting orders would have to carry their deferred inserts across the flip, and those that have really written could not.
- **Test:** `test/finds/sale/quiet-rows-order-waits-for-a-flip-beside-a-crowd.py`, which is expected to fail
