# A new password locked cleave out

- **Found by** a later outside test of the operator's tools, run by a model.
- **How it showed.** No process could log in to a managed store again.
- **Cause.** `ALTER ROLE` reached that store's own user of the same name.
- **Fix.** DDL that alters cleave's user in another store is refused.
- **Test.** `test/finds/tools/password-change-locks-cleave-out-of-stores.py`, and "roles" in `TestSessionsKeepTheirOwnState`.
