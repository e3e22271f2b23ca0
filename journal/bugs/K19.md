# RESET in a function gives the role's default (open)

- **Found by** the project's own records.
- **How it showed.** Until the statement ends, a start-up option has its role's default.
- **Cause.** A pooled connection was not started with the option.
- **Fix.** None yet. Refusing was rejected, as a function that ends in `RESET` is common and is then right. Starting connections with the options would split each pool by them.
- **Test.** `test/finds/clients/reset-in-a-function-gives-the-roles-default.py`, which is expected to fail.
