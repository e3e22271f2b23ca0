# A text parameter was stored with a date in place of "today"

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** `ship it today` was stored as `ship it 2027-01-07`, if the statement also cast that parameter to a date in a branch that was not taken.
- **Cause:** One cast made the router take the parameter for a time, and write the transaction's time into it for every use.
- **Fix:** It does so only if every use is such a cast. With mixed uses the value stays as it is, and the transaction takes that store's time.
- **Test:** `test/finds/sql/text-parameter-has-its-words-replaced.py`.
- **Cost:** Such a transaction gets `40001` once if it has already used another store's time.
