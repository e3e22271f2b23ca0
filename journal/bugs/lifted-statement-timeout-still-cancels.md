# A lifted statement_timeout still cancelled

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** 57014 for a statement in another store.
- **Cause.** The sleep that hears signals ran under the old limit.
- **Fix.** It runs under none.
- **Test.** `test/finds/drivers/lifted-statement-timeout-still-cancels.py`.
