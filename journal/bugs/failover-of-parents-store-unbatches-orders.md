# The loss of the first store's primary took a sale's orders out of their batches

- **Found by** `shop chaos --sale` at 2,000 orders/s: a stall of 2.01 s, and 751 checkouts of over 2 s, all at a primary's power loss.
- **Not the cause.** Power loss itself. In twelve traced losses, routers followed the new primary 0.8-0.9 s after the log's end, whether the old one was killed or lost its power.
  But in that run three of the four power losses struck the first store, and no kill or pause did.
- **Cause.** The first store has the customers. A deferred insert looks for its parent there, and took any failure of that look for a missing parent.
  A dead primary refuses connections at once, so within moments every client had an order that had failed that way. Each such order then ran its insert for real,
  on a new backend, and committed by itself or as a holder of the hot rows. A cut or a pause fails only the looks in flight, so it did less harm.
- **Fix.** The look is repeated while its store has no primary, for up to 2 s.
- **Test.** `test/finds/hot/failover-of-parents-store-unbatches-orders.py`.
