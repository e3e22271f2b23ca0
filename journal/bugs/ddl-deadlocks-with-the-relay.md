# DDL deadlocked with the relay in the follower

- **Found by:** The random load of an outside test of moves, run by a model, in two runs of two.
- **How it showed:** `DROP INDEX CONCURRENTLY` got `08007` for a deadlock in the follower. `ALTER TABLE` of a partitioned table held its clients for a second.
- **Cause:** The relay held a table for writing and then queued to truncate it. DDL that then asked for a stronger lock too was failed at once by PostgreSQL, before
  the relay's 100 ms were up. And a `COPY` into a partition locked its parent last, with no timeout.
- **Fix:** The relay never queues for the stronger lock. It locks a partition's ancestors first, and takes the lock that `ANALYZE` needs at the start.
- **Test:** `TestTheRelayIsNeverPartOfADeadlock` in `internal/move/replicate`.
- **Cost:** None.
