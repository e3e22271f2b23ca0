# An outage stops every write of a store with a feed

- **Found by:** An outside test.
- **Showed as:** While a store was down with a commit in doubt, a healthy store with a publication gave `40001` to writes of a table that was neither published nor written across stores.
- **Cause:** In a store with a feed, every commit passes a barrier, whatever it has written.
- **Fix:** A store's state lists its published tables, and only their writes pass it.
- **Cost:** Each renewal of a lease makes that list, where `wal_level` is `logical`.
- **Test:** `test/finds/record/outage-stops-every-write-of-a-store-with-a-feed.py`
