# `ALTER COLUMN ... USING now()` took its store's time

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** The column had another time than the transaction's `now()`.
- **Cause:** Only `ADD COLUMN` was searched for the time.
- **Fix:** So is a change of type.
- **Test:** `test/finds/sql/text-parameter-has-its-words-replaced.py`.
- **Cost:** None.
