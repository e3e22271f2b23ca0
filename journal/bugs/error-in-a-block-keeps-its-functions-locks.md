# An error in a block kept its function's locks

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** Under a client's savepoint, a row stayed locked until `ROLLBACK TO`.
- **Cause:** The store had undone only the block's savepoint, which the router had forgotten.
- **Fix:** The router then rolls back to the client's.
- **Test:** `test/finds/routines/error-in-a-block-keeps-its-functions-locks.py`.
