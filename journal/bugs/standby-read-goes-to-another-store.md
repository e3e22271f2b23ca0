# A standby read went to another store

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** only a lead from reading. If a replaced node's address passed to another store, a read could find its placeholders.
- **Cause:** a standby was judged by its timeline and position.
- **Fix:** its store's name must match too.
- **Test:** none. A script of those steps got the right rows without the fix too.
