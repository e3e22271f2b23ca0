# An order lost its stock to a sell-out while it was open (N69)

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** It was told `UPDATE 1` while plenty was left, and got `40001` at `COMMIT`.
- **Cause:** Only its router knew of it.
- **Fix:** Once a rehearsal finds a row of a table running low, every router gives the queue a *stake* for each open update of that table. An update that could take the last of a row
  waits for the earlier stakes, for as long as they are [renewed](../renewals.md), and is then rehearsed again.
- **Not built:** A ticket in place of a stake would make every holder wait, and the order then wait behind that holder. News by row would grow without bound in a table of single seats.
- **Cost:** For 10 s after a row was last found low, each update of its table sends the queue two more messages, for which it does not wait. The first to take the last of a row waits 350 ms for the news to spread.
- **Later:** [Small orders and updates that were not rehearsed](large-order-loses-its-stock.md) waited for no stake. One order that takes all of a large stock still fails those that came while it waited.
- **Test:** `test/finds/hot/slow-order-loses-its-stock.py` and `slow-order-outlasts-a-sell-out.py`.
