# A row that is cast is still refused

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** A computed `ROW` as a spanning function's argument, of a type with a length, gets `0A000` and the advice to cast it, also when it is cast.
- **Cause:** `takeArguments` finds every `ROW`, whether or not the client has cast it.
- **Fix:** A `ROW` under its caller's own cast is served.
- **Test:** `test/finds/routines/row-that-is-cast-is-still-refused.py`.
