# Two stores show commits in opposite orders

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** one read has cross-store commit A without B, and another B without A.
- **Cause:** the barrier waits only for what was decided before the read, and each store finishes unrelated commits in any order.
- **Fix:** a snapshot counts only if no participant that it missed is decided afterwards. PostgreSQL takes a query's snapshot at `Bind`, so the router lists the prepared participants on both sides of that, and binds again if need be.
  A count of finishes tells of one that came and went in between. After two tries it binds on a cut. Cursors, standby reads, the open fetch of a small join and `SERIALIZABLE` snapshots go the same way. `models/order.pml` fails without either listing or the count.
- **Later:** locking reads, lists of keys, a lone write and a lone `COPY TO` [are checked too](../order-of-commits.md).
- **Still open:** the snapshots of writes and `COPY` in a block, volatile functions and `DEFERRABLE` transactions, which cannot be taken again: `writes-and-functions-see-commits-in-opposite-orders.py`.
  So are those of queries that take over 200 ms to plan, which would have to be done inside the cut. An outside test of the fix, run by a model, found that they got `40001` each time and held commits up: `slowly-planned-query-fails-beside-transfers.py`. For them the fix is undone.
- **Test:** `test/finds/record/two-stores-show-commits-in-opposite-orders.py`, `every-query-shows-commits-in-one-order.py`, and `TestReadShowsNoCommitWithoutAnEarlierOne`, which forces the race.
- **Cost:** a quick read has one more query in its flight, any other up to two more round trips, and such reads no longer share a pipeline. Beside steady commits they take cuts, which hold the writers up.
- **What failed:**
  - Each cross-store commit held one lock in each of its stores until it showed there. The script passed, but a commit in doubt keeps its lock, so with one store down the others' commits waited without bound.
  - Tickets in place of those locks would order every kind of reader. But a decider's commits would then wait for its standbys one at a time. That was weighed on paper.
  - So was accepting two equal answers around a barrier, which would spare most cuts. Commits that undo each other defeat it.
  - The first build compared a listing with an empty one, so every slow read took a cut. Its answers were right, and only a test with a held gate noticed.
  - A check in `experiments/order/tries.patch` lists the participants around a write, and gives `40001` if one was decided. The script's write then failed, but so did 11 of 27 quick updates of untouched rows beside six writers,
    and 22 of 27 that took 50 ms. It left functions out, which would fail likewise. So what remains needs an order among the commits themselves.
