# Orders that are shown ids fail in a split

- **Found by:** An outside test of a sale at 2,000 orders/s, run by a model.
- **How it showed:** About 100 orders got `40001` ("concurrent update") at `COMMIT`, with no fault.
- **Cause:** Two were found, by reading and at 150 orders/s. While a table was being flipped, a ticket did not reserve its ids. Its transaction drew
  them after the flip, between its rivals' draws, so all who had met the flip failed. And a habit kept the group that a sequence had had before it was
  grouped. It then drew from the old store, whose error failed every draw in the same query.
- **Fix:** A transaction enters the groups that its kind goes on to write before it takes its ticket. Habits keep only names. Each sequence has its
  own error.
- **Test:** `TestOrdersThatAreShownIDsOutlastAFlip`. The full rate was not run again.
- **Cost:** A flip also waits for orders that have a ticket and have yet to reach its group.
