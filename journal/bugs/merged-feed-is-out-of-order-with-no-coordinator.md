# Two routers' batches swapped places in a merged feed

- **Found by:** An outside test of d156896f.
- **Showed as:** With the coordinators down, a later batch's events came ahead of an earlier one's.
- **Cause:** A batch passes its barrier before it has its rows. Only one with ids noticed that someone else had had them in between.
- **Fix:** A member with a published insert counts as one with ids. Its batch then checks the rows' versions, and starts again after a foreigner. That also covers a direct client, and two coordinators that both keep a queue.
- **Cost:** Such a batch is redone where it used to go on.
- **Test:** `test/finds/hot/merged-feed-is-out-of-order-with-no-coordinator.py`
