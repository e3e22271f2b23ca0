# A statement that cannot be printed was told to retry for ever

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** `40001` on every try.
- **Cause:** The printer's error had no SQLSTATE.
- **Fix:** It is `0A000`. `PREPARE` also no longer prints its statement.
- **Test:** `test/finds/clients/unprintable-statement-is-told-to-retry-for-ever.py`
- **Cost:** None.
