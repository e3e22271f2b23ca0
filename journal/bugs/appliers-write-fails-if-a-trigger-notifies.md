# An applier's write fails if a trigger notifies

- **Found by:** An outside test.
- **Showed as:** Under a replication origin, each insert into a moved table whose trigger notifies got `0A000`.
- **Cause:** The first store must decide, and a store that has notified cannot prepare.
- **Fix:** Open.
- **Test:** `test/finds/clients/appliers-write-fails-if-a-trigger-notifies.py`
