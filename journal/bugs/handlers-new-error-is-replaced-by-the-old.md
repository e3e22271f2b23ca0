# A handler's new error was replaced by the old

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** The client got the caught error's detail, and not the handler's.
- **Cause:** An error with the same code and message was taken for a bare `RAISE`.
- **Fix:** All nine fields must be the same.
- **Test:** `test/finds/routines/handlers-new-error-is-replaced-by-the-old.py`.
