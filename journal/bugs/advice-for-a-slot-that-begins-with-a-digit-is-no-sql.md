# The advice for a slot that begins with a digit was no SQL

- **Found by:** An outside test, run by a model.
- **How it showed:** A syntax error.
- **Cause:** The slot's name was used as an identifier.
- **Fix:** It is quoted where it must be.
- **Test:** `clients/advice-for-a-slot-that-begins-with-a-digit-is-no-sql.py`.
