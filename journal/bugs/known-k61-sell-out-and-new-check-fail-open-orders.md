# Sell out and new check fail open orders

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** It got `40001` at its commit (K61).
- **Cause:** A router counts only its own rivals. Any new check changed the table's digest.
- **Fix:** An update is answered early only if the row has enough left for 16 more like it. A check that is immutable is left out of the digest, since
  the batch's own write meets it. A client that pays for longer than others need for those 16 can still get `40001`, as the contract allows.
- **Tried, and undone:** An update of a row that runs low takes a ticket that it does not rely on, so that holders at other routers wait for it, up to 1 s.
  The 16 are added to the rivals. The script then passed three runs of three. But the last units always went to holders, one at a time: with 20 buyers who take
  0.2 s to pay, the slowest order took 3.4-4.0 s, against 0.6-0.8 s before. That breaks P5 to spare a few orders a `40001`.
- **Tried, and not yet kept:** The ticket without that addition, and with the queue's count of the rivals at all routers. In one run the script passed, and that slowest order took 0.5 s.
- **Test:** `test/finds/hot/open-order-keeps-last-stock.py`. The sale in `test/finds/sale/known-k61-sell-out-and-new-check-fail-open-orders.py`
  is still expected to fail by a race: in one run of three, 2 orders of 1,200 got `40001`.
- **Cost:** The last 16 units of a product are sold by holders.
