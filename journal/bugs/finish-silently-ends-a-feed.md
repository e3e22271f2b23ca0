# `finish` ended a feed with no word

- **Found by:** An outside test, as a team that reads its changes from the log.
- **Showed as:** A publication made after the flip worked, from the old copy, until `finish` emptied that.
- **Cause:** Only a flip looked for feeds.
- **Fix:** `finish` and `abort` refuse unless forced, and a router publishes nothing that the first store does not own. Reading for other ways to leave a store found two more, which are refused: DDL that gives a published table to another store's group, and a move into a store that publishes the table, whose subscribers would get the backfill as new rows.
- **Test:** `test/finds/moves/feed-loses-events-after-reverse.py`
