# Dynamic SQL saw its store's time through a text from a table

- **Found by:** Reading.
- **How it showed:** `EXECUTE format('... %L', word)` with a stored `'now'`, or a stored `CURRENT_TIMESTAMP` in the first store, gave another time than the transaction's `now()`.
- **Cause:** The router searched the function's constants and the client's values. It trusted any dynamic SQL in which it found nothing.
- **Fix:** It now trusts only a text that is made of constants, quoted names and arguments that it can see. With a quoted value the store's time types are told the time.
  With any other piece the statement also counts as having a keyword. That replaces two guesses at whether a whole statement came from a table.
- **Test:** `test/finds/core/dynamic-sql-takes-its-time-from-a-table.py`.
- **Cost:** More stores get the wrapper for time types, and more transactions need the first store's time. Each of those has a known issue.
