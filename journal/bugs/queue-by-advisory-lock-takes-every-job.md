# A moved queue's `pg_try_advisory_lock ... LIMIT 1` locked every job

- **Found by** an outside test of clients, run by a model.
- **How it showed.** The other workers found no job.
- **Cause.** Fetched rows have no index, so the filter ran on all of them ahead of the sort.
- **Fix.** Under a volatile condition and a `LIMIT`, they are sorted first, if the order begins with their columns.
- **Test.** `test/finds/sql/queue-by-advisory-lock-takes-every-job.py`.
- **Cost.** None.
