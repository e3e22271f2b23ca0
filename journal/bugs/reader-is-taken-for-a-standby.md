# A feed's reader was taken for a standby

- **Found by:** a review, by a model.
- **Showed as:** only in a test of the query. A primary whose log reached a reader and no standby did not count as stuck, and would have been replaced after 5 s and not 0.7.
- **Cause:** the node took the furthest of all its WAL senders.
- **Fix:** it takes those that count for commits.
- **Cost:** none.
- **Test:** `TestOnlyAStandbyCountsAsHavingReceived` in `internal/node/postgres`.
