# A holder that had run out of patience could pass a batch unnoticed

- **Found by:** The queue's simulation, in one of 1,500 random scenarios. It was never seen on a cluster.
- **How it showed:** Ids showed out of order.
- **Cause:** A holder that may be in a deadlock is granted its rows although batches have them, and those batches then run again. One that was being formed in the same
  step was left out. If the holder only locked the row, drew a later id and committed first, no version told of that.
- **Fix:** That batch runs again too.
- **Test:** `TestSafety` in `internal/hot/queue`, with `-seeds 1500`.
