# RESET in a function gives the role's default

- **Found by** the project's own records.
- **How it showed.** Until the statement ends, a start-up option has its role's default.
- **Cause.** A pooled connection was not started with the option.
- **Fix.** A session's connections are started with those of its options that stored code, or any statement that the router has seen, may reset. A connection that was lent before that was known gives `40001`, or `0A000` if it is pinned. Starting them with every option would split each pool by `application_name`. Refusing all such code was rejected, as a function that ends in `RESET` is common.
- **Test.** `test/finds/clients/reset-in-a-function-gives-the-roles-default.py`, and "RESET in a statement" in `TestSessionsKeepTheirOwnState`.
- **Cost.** In a schema with such code, sessions whose options differ share no connection, and theirs are not opened ahead of a flip or failover.
