# A write took live sessions for dead

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A reaper that looks in `pg_stat_activity` deleted every live worker's row.
- **Cause.** It read its own store's processes, [as with locks](write-takes-held-advisory-locks-for-free.md).
- **Fix.** A statement that uses another store, and looks for other sessions, is refused unless it is a plain query. One that signals the ids in a moved table now runs in the first store.
- **What failed.** An outside test of the fix found functions that it missed: `reapers-function-takes-held-locks-for-free.py`. Code that also calls `pg_backend_pid()` is still taken to look for itself, unless it shows an id.
- **Test.** `test/finds/sql/write-takes-live-sessions-for-dead.py`.
- **Cost.** Such a reaper must select first, and then delete.
