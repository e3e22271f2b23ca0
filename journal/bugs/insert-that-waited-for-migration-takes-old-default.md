# An insert that waited for a migration took the old default

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** It stored a default that had been replaced or dropped.
- **Cause.** The default was written into the statement before that had its lock.
- **Fix.** Outside the first store defaults are no longer written in. Where they are, `cleave.require_defaults` goes ahead, takes the lock, and gives 40001 if one has changed.
- **Test.** `test/finds/sql/insert-that-waited-for-migration-takes-old-default.py`.
- **Cost.** One more query in the pipeline of such an insert, and that 40001.
