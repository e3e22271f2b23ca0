# A feed missed the updates of batched orders

- **Found by:** An outside test of feeds, run by a model.
- **How it showed:** Four orders published one update, where PostgreSQL publishes eight. On PostgreSQL 18, a carried feed also lost its generated columns.
- **Cause:** A batch sums the updates of a hot row, and folds an update of a new row into its insert. Nothing there looked at publications. A carried publication was made without `publish_generated_columns`.
- **Fix:** A table whose updates are published has each run by itself, as for a trigger. One with partitions is not deferred. A direct client's publication raises no version, so the rehearsal's plan holds the answer, and PostgreSQL drops that plan when it changes.
- **Test:** `test/finds/hot/feed-misses-batched-updates.py`, `test/finds/moves/carried-feed-loses-generated-columns.py`.
- **Cost:** Such a sale has the limit of one with triggers. A batch is still one transaction in the feed.
