# A direct reader was let in, and a failover lost its slot

- **Found by:** A reading of the project's records, by a model.
- **How it showed:** See [the whole bug](failover-loses-a-direct-readers-slot.md).
- **Cause:** Nothing told it apart from another direct client.
- **Fix:** From PostgreSQL 17, a login trigger refuses it in a store of several nodes with `wal_level = logical`.
- **Test:** `clients/direct-reader-is-let-in-and-loses-its-slot.py`.
