# The manual's way to carry a feed over lost events

- **Found by:** An outside test, as a team that reads its changes from the log.
- **Showed as:** 0 of 20 events before the flip and after `reverse`, and an update as a delete and an insert.
- **Cause:** The manual had the reader subscribe to the follower, whose log has only the merged states that the relay applies. A reversal looked for no feed at all.
- **Fix:** The manual's steps pause the writers, and read only from an owner. `reverse` is refused as a flip is, and `cleave status` warns of a feed that reads a follower.
- **Test:** `test/finds/moves/feed-loses-events-after-reverse.py`
- **Not chosen:** Keeping the relay's writes out of a follower's feed would let one reader follow both stores with no pause. A replication origin does that only from PostgreSQL 16, and only if the subscriber asks. Switching the publication's rows at the hand-over adds catalog writes to the stall, and does nothing for other plugins.
- **Later:** A direct client can no longer publish a follower's table.
