# A paused router ran a replaced function

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** After a pause of 1 s, a call committed the old body's writes.
- **Cause:** The copy was chosen before any store had checked the router's catalog.
- **Fix:** It is chosen again after the query for the arguments, which has that check. Another signature gives `40001`.
- **Test:** `test/finds/routines/paused-router-runs-a-replaced-function.py`.
