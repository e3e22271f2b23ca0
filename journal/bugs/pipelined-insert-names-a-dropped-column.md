# A pipelined insert got `42703` for a column that it did not name

- **Found by** the outside audit, once.
- **How it showed.** Beside a `DROP COLUMN`.
- **Cause.** A deferred insert that runs after all names every column. Its answer was still unsent, so the error was passed on as its own.
- **Fix.** An error of names or types there becomes `40001`.
- **Test.** `test/finds/hot/pipelined-insert-names-a-dropped-column.py`.
- **Cost.** None.
