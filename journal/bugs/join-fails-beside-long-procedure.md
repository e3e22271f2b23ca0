# A join failed for as long as a batch procedure ran

- **Found by:** An outside test of the fixes, run by a model.
- **Showed as:** `40001` after 10 s, beside a procedure that wrote one of its tables.
- **Cause:** [An earlier fix](join-sees-half-of-a-procedures-commit.md) waited for any procedure that wrote any of them.
- **Fix:** A cut waits only if procedures write the tables of two of its cursors. With one, that cursor fixes the moment. With two it still waits, and
  fails after 10 s.
- **Test:** `test/finds/core/join-fails-beside-long-procedure.py`
- **Cost:** A look at `pg_locks` for a cut with two cursors in a store.
