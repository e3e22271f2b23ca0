# A first join saw half of a slow statement

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** A total that never was.
- **Cause:** Whether a lone write passes the gate was settled when it was sent.
- **Fix:** That is settled at its commit, which is now a step of its own.
- **Test:** `test/finds/core/first-join-sees-half-of-a-slow-statement.py`
- **Cost:** None.
