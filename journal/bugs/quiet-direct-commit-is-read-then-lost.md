# N3: a quiet direct client's cancelled commit is read and then lost

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** a read saw a row that the failover lost.
- **Cause:** the node holds such a backend as it logs its warning, and this session's `log_min_messages` is `error`.
- **Fix:** none yet, and none was tried beyond [the earlier options](../signals.md). It takes a superuser's setting, a cancel and a failover. One PostgreSQL shows the same read, but a write in another store could outlast it. The way left is a library in each backend.
- **Test:** `test/finds/stores/quiet-direct-commit-is-read-then-lost.py`.
