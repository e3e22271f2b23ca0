# An outbox's events came out of the hot row's order

- **Found by:** An outside test of d156896f.
- **Showed as:** In a sale on default settings, half of a feed's events were out of place.
- **Cause:** The insert into the published table ran as a branch, while the update was batched. A batch's branches are finished all at once unless they have drawn ids. So it went too if the insert came before the update.
- **Fix:** A transaction that really writes a published table defers no update, and so holds its row. Each renewal of a lease says which tables those are, since a direct publication changes no catalog that it follows.
- **Rejected:** A ticket for each such branch would keep the batch. But an insert that came first has none, and a branch has no place among a batch's merged rows.
- **Cost:** Such a checkout is a holder, as the manual already said of it. `hot_rows.merge_in_feeds` batches it.
- **Test:** `test/finds/hot/outbox-feed-is-out-of-the-hot-rows-order.py`, which now sends both orders of the two statements
