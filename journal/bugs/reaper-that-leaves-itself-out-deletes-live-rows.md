# A reaper that left itself out deleted live rows

- **Found by** an outside test of faults, run by a model.
- **How it showed.** After a move, a job that looks for dead sessions deleted a live worker's rows.
- **Cause.** Any call of `pg_backend_pid()` was taken for a look at the caller's own session, and dynamic SQL was searched only for `pid`.
- **Fix.** Each query of `pg_stat_activity` must be tied to its own process by its conditions. In dynamic SQL [the store](../dynamic-reads.md) refuses by itself.
- **Test.** `test/finds/sql/reaper-that-leaves-itself-out-deletes-live-rows.py`.
- **Cost.** Such a reaper must select first, and then delete.
