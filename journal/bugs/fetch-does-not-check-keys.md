# FETCH did not check keys

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** The next statement got the fetch's 23503.
- **Cause.** Only the protocol's Execute checked them.
- **Fix.** `FETCH` and `MOVE` do too.
- **Test.** `test/finds/clients/fetch-does-not-check-keys.py`.
