# A migration ended the session of a statement that it had failed

- **Found by** the project's own records (N87).
- **How it shows.** A statement waits for a migration, whose new trigger takes a session's lock and raises an error. The session ends with `57P02`.
- **Cause.** The router [learns of the new code](../overtaken-statements.md#code-that-runs-after-the-check) only as it releases the connection.
- **Fix.** In the first store it now asks the connection for locks then, and pins it if it has one.
- **Left.** The session still ends for a lock in another store, or for what an overtaken deferred trigger or cursor may have set.
- **Test.** `test/finds/sql/migration-ends-the-session-of-a-failed-statement.py`.
