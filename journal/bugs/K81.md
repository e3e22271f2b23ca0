# The first flip failed transactions that needed the first store's time

- **Found by:** The demo.
- **Showed as:** `40001` for a transaction whose first statement was held by a cluster's first flip, and which went on to fire a trigger that reads
  the time in the first store.
- **Cause:** It chose its clock while there was one store, and its statement then ran in another.
- **Fix:** A transaction whose first statement uses a moving group takes the first store's time, as it would in a split cluster.
- **Test:** `TestTheFirstFlipLeavesATransactionTheFirstStoresTime`, which fails without the fix
- **Cost:** None.
