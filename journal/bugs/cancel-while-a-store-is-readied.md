# A cancel came as 40001, which a client runs again

- **Found by:** Cancelling ten kinds of statement at random moments, beside migrations.
- **Showed as:** 42 of about 3,000 cancels came as `40001`, "could not be readied" or "not yet ready to be told the time". After the latter, a rollback to a savepoint did not mend the transaction.
- **Cause:** The cancel ended one of the router's own queries, whose every error is taken for a store's. [An earlier fix](cancel-of-a-spanning-function-comes-as-40001.md) had mended one such place.
- **Fix:** A cancelled statement that fails with `40001` is reported as cancelled, as a timeout already was. Under a savepoint, no cancel ends the readying of a built-in function. The same trial then had neither in 2,000 cancels.
- **Test:** `test/finds/sql/cancel-while-a-store-is-readied.py`
