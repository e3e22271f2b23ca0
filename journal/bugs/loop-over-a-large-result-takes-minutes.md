# A loop over a large result took minutes

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** 100,000 rows took over 40 s.
- **Cause:** Each field was found by walking a flat array from its start.
- **Fix:** An answer is kept a column at a time, and each is one slice.
- **Test:** `test/finds/routines/loop-over-a-large-result-takes-minutes.py`.
