# A standby read went to another store

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** no rows, after a replaced node's address passed to another store.
- **Cause:** a standby was judged by its timeline and position.
- **Fix:** its store's name must match too.
- **Test:** `test/finds/backup/standby-read-goes-to-another-store.py`.
