# Another store's transaction_timeout outlasted an error

- **Found by** the project's own records (N84).
- **How it showed.** After an error under a savepoint, the session was ended where PostgreSQL lets it go on.
- **Cause.** An error stops the timer only in the store that raises it.
- **Fix.** The router sets the timeout to 0 in the others, under that savepoint.
- **Test.** `test/finds/sql/transaction-timeout-outlasts-an-error.py`.
- **Cost.** A round trip to each of them, for such an error.
