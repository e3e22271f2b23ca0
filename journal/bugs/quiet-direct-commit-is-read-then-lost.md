# N3: a quiet direct client's cancelled commit is read and then lost

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** a read saw a row that the failover lost.
- **Cause:** the node holds such a backend as it logs its warning, and this session's `log_min_messages` is `error`.
- **Fix:** no write in another store [outlives such a read](write-outlives-an-asynchronous-commit-that-it-read.md) any more. The read itself stays, as on one PostgreSQL with a synchronous standby ([`experiments/limits`](../../experiments/limits/one_postgres.py)).
- **Why the commit cannot be held:** in `SyncRepWaitForLSN`, the backend takes the signal, calls `ereport`, and leaves the queue in shared memory. With the log turned down it needs no system call from then until its commit shows, so nothing outside it can hold it.
  Nor can the settings be pinned: a superuser's `SET` outranks the command line, fires no trigger, and needs no privilege. Only a library in C in every backend could, and stores are stock PostgreSQL. Any direct client gets the same result by lowering `synchronous_commit`.
- **Not chosen:** a router could hold every read's answer until a later renewal. That would close it, and put a replicated write into each read, since no router can see which sessions are quiet.
- **Tried:** a trigger that refuses a quiet session's write, in [`experiments/held-warning`](../../experiments/held-warning/refusing_trigger.py). A table has a trigger of cleave's only while it moves, so every other would need one,
  and nothing turns a trigger off for routers alone: `session_replication_role` would turn off their keys too. Each routed insert would pay for it: 9.0-9.2 µs of CPU against 6.4-7.7, or 18.5-18.8 with the test in `WHEN`.
  Nor does it close the hole. A `SET` after the write passes, and so do `CREATE TABLE AS`, large objects and a lowered `synchronous_commit`. A deferred trigger [fails correct transactions](../open-in-moves.md).
- **Test:** `test/finds/stores/quiet-direct-commit-is-read-then-lost.py`.
