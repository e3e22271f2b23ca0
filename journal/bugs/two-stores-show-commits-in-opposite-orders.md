# Two stores show commits in opposite orders

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** one read has cross-store commit A without B, and another B without A.
- **Cause:** the barrier waits only for what was decided before the read, and each store finishes unrelated commits in any order.
- **Fix:** none yet. `models/order.pml` shows the fault.
  - *Tried:* each cross-store commit holds one lock in each of its stores until it shows there, which gives one order. The script then passed, with 79,919 snapshots. But a commit in doubt keeps its lock, so with one store down
    the healthy stores' commits waited without bound: `record/outage-stops-work-in-other-stores.py` hung. That is worse than the bug.
  - *Modelled, and not built:* a read counts only if no participant that its snapshot missed is decided afterwards. That holds, but not with a listing from before the snapshot, which is what routers have.
    Beside steady commits such a read never counts, so it must fall back to a cut, which closes the gates for each read of several rows of a crossed table.
- **Test:** `test/finds/record/two-stores-show-commits-in-opposite-orders.py`.
