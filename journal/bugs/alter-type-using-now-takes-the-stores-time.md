# `ALTER COLUMN ... USING now()` took its store's time

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** The column had another time than the transaction's `now()`.
- **Cause:** Only `ADD COLUMN` was searched for the time.
- **Fix:** So is a change of type.
- **Test:** `test/finds/sql/text-parameter-has-its-words-replaced.py`.
- **Cost:** None.
- **Again:** Only the statement's own text was looked at, so a function, a domain's default or a text cast to a time still gave the store's. See `test/finds/core/new-column-is-filled-with-another-time.py`.
