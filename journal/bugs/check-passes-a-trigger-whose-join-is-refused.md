# Check passed a trigger whose join is refused

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** Every insert failed after the flip.
- **Cause:** A call was not rehearsed as a client's join is.
- **Fix:** It is, as inside a transaction, and what it would fetch is estimated.
- **Test:** `test/finds/routines/check-passes-a-trigger-whose-join-is-refused.py`.
