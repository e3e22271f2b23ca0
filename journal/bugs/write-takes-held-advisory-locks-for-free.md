# A write took held advisory locks for free

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A reaper that looks in `pg_locks` deleted the jobs that were running.
- **Cause.** Only a plain query reads the first store's `pg_locks` beside a moved table.
- **Fix.** Any other statement that reads it and names `objid` or `classid`, or reads it through a view, is refused if it uses another store.
- **Test.** `test/finds/sql/write-takes-held-advisory-locks-for-free.py`.
- **Cost.** A view of `pg_locks` is refused there whatever it shows.
