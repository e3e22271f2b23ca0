# Sell out and new check fail open orders

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** It got `40001` at its commit (K61).
- **Cause:** A router counts only its own rivals. Any new check changed the table's digest.
- **Fix:** An update is answered early only if the row has enough left for its rivals and 16 more. With under four times that, it also takes a ticket on which it does not rely,
  so the holders who take the last units wait for it, at any router. A check that is immutable is left out of the digest, since the batch's own write meets it.
- **Tried:** The reserve of 16 alone. In one run of three, 2 orders of 1,200 still got `40001`.
- **Still open:** An order that takes over 1 s, or that came before the row ran low. To close it, every guarded update would have to enter the queue at its statement, and the last
  buyers wait without bound for the slowest. That is the lock which deferring is to remove.
- **Test:** `test/finds/hot/open-order-keeps-last-stock.py` and `test/finds/sale/known-k61-sell-out-and-new-check-fail-open-orders.py`.
  `test/finds/hot/slow-order-loses-its-stock.py` is expected to fail.
- **Cost:** The last 16 units of a product are sold by holders, and the 50 or more before them take a round trip to the queue.
