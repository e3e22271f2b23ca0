# Check passed a function that no call can reach

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** Calls of a function with an overload or a built-in namesake were refused after the flip.
- **Cause:** `check` judged the body, and the router the call too.
- **Fix:** It judges a plain call, by the router's own function.
- **Test:** `test/finds/routines/check-passes-a-function-that-no-call-can-reach.py`.
