# A migration ends the session of a statement that it has failed (open)

- **Found by** the project's own records (N87).
- **How it shows.** A statement waits for a migration, whose new trigger takes a session's lock and raises an error. The session ends with `57P02`.
- **Cause.** The router [learns of the new code](../overtaken-statements.md#code-that-runs-after-the-check) only as it releases the connection.
- **Fix.** None has been tried. It would have to pin the connection then, and read back its settings.
- **Test.** `test/finds/sql/migration-ends-the-session-of-a-failed-statement.py`, which is expected to fail.
