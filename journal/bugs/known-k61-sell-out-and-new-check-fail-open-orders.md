# Sell out and new check fail open orders

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** It got `40001` at its commit (K61).
- **Cause:** A router counts only its own rivals. Any new check changed the table's digest.
- **Fix:** An update is answered early only if the row has enough left for 16 more like it. With under four times that, it also takes a ticket on which it does not rely.
  The queue then counts its rivals at all routers, and the holders who take the last units wait for it. A check that is immutable is left out of the digest, since the batch's own write meets it.
- **Tried:** The reserve of 16 alone: in one run of three, 2 orders of 1,200 still got `40001`. The ticket with the 16 added to the rivals: the last units always went to holders,
  one at a time, and with 20 buyers who take 0.2 s to pay the slowest order took 3.4-4.0 s, against 0.6-0.8 s. An outside test found that.
- **Still open:** An order whose rivals take other amounts than it does. [One that is slow, or came before the row ran low](slow-order-loses-its-stock.md), is now placed.
  By reading, an order also gives its ticket up when it asks for another, so a holder could pass it while it waits for a second row. That has not been run.
- **Test:** `test/finds/hot/open-order-keeps-last-stock.py` and `test/finds/sale/known-k61-sell-out-and-new-check-fail-open-orders.py`.
- **Cost:** Once fewer than 16 units are left, holders sell them. The 50 or more before those take a round trip to the queue and a second rehearsal.
