# An order that drew an id as its primary died left its batch

- **Found by:** Traces of killed primaries in a sale.
- **Showed as:** Those orders were the slowest, since as holders they waited while later batches passed.
- **Cause:** A failed draw, or one of over 1 s, denied the ticket. A rehearsal that lost its connection ran its statement at once.
- **Fix:** Both wait for the next primary, until the store counts as down. The draw keeps its place, and the queue renews its ticket meanwhile. Any statement under a ticket now fails once its store counts as down: after 2.9 s, where it took 10.6.
- **Cost:** If no primary comes, others wait 2 s for such a ticket, and not 1.2.
- **Test:** `test/finds/hot/order-that-draws-as-a-primary-dies-stays-deferred.py`
