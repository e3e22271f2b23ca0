# A cancel was missed while a join fetched its rows

- **Found by** reading the code, by a model.
- **How it showed.** A function's `pg_cancel_backend` did nothing to a statement that spans stores, if that wrote or also read the first store.
- **Cause.** The signal goes to the session's connection to the first store, which was idle. It was put to sleep only for statements that do not need it.
- **Fix.** It sleeps whenever only other stores are at work on the statement's locks and fetches.
- **Test.** `test/finds/clients/cancel-is-missed-while-a-join-fetches.py`.
- **Cost.** A few round trips for each step of such a join, in sessions that have asked for `pg_backend_pid()`.
