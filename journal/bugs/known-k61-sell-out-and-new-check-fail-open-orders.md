# Sell out and new check fail open orders

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** It got `40001` at its commit (K61).
- **Cause:** A router counts only its own rivals. Any new check changed the table's digest.
- **Fix:** An update is answered early only if the row has enough left for 16 more like it. A check that is immutable is left out of the digest, since
  the batch's own write meets it. A client that pays for longer than others need for those 16 can still get `40001`, as the contract allows.
- **Tried, and not yet kept:** An update of a row with under 64 left takes a ticket that it does not rely on, so that holders at other routers wait for it, up to 1 s.
  The 16 are added to the rivals. The script then passed three runs of three, too few to tell. It costs each such update a round trip, and has not met the other tests of selling out.
- **Test:** `test/finds/hot/open-order-keeps-last-stock.py`. The sale in `test/finds/sale/known-k61-sell-out-and-new-check-fail-open-orders.py`
  is still expected to fail by a race: in one run of three, 2 orders of 1,200 got `40001`.
- **Cost:** The last 16 units of a product are sold by holders.
