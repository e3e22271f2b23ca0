# Feed misses updates of a sale

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A feed got half of the updates, and lines before their orders.
- **Cause:** A batch sums updates, copies tables in the order of their names, and is one transaction. [A first fix](feed-misses-batched-updates.md) mended only the sums.
- **Fix:** A table with a feed is not batched. A publication or slot that comes in mid-sale fails the open orders with `40001`.
- **Cost:** A sale on a published table takes its row one order at a time.
- **Test:** `test/finds/hot/feed-misses-updates-of-a-sale.py`.
