# N7: a follower's feed missed events, or ended unasked

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** `abort` went ahead while the store with the feed was paused, and a direct client could publish a follower's table.
- **Cause:** silence counted as "no feed", and that publication only got a warning.
- **Fix:** the publication is refused. A follower can then have a feed only after a forced flip, and after one of those `finish` and `abort` need its answer or `--force`.
- **Test:** `test/finds/moves/feed-loses-events-after-reverse.py`.
