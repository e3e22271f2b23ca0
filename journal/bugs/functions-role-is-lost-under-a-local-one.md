# A function's SET ROLE is lost under a local role (open)

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** After a local role and a `set_config` in another store, the session had its login's role after `COMMIT`.
- **Cause.** Not confirmed: the other store's local values may override the first's in `Keeper.dropOverridden`.
- **Fix.** None has been tried.
- **Test.** `test/finds/sql/functions-role-is-lost-under-a-local-one.py`, which is expected to fail.
