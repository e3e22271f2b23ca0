# A slot made in SQL was lost at the next failover

- **Found by:** an outside test, run by a model.
- **Showed as:** a failover within a second lost a new slot, and brought a dropped one back.
- **Cause:** only a passed-through connection had the slots noted before its answer. `pg_replication_origin_advance` waited for no standby either.
- **Fix:** a statement that makes or drops a slot, or uses an origin, is answered once they are noted, by a replicated write. One that uses or lists slots first waits until a new primary has made them again, or its client would make another and skip events.
- **Cost:** one replicated write for each such statement.
- **Test:** `test/finds/clients/slot-made-in-sql-is-lost-at-the-next-failover.py`.
