# A Parse under an advisory lock deadlocked with a migration

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** 40P01, which PostgreSQL does not give.
- **Cause.** Describing every named Parse was new, and a pinned session did so in the first store, where the migration had its lock.
- **Fix.** It asks the owner if the transaction has begun there.
- **Test.** `test/finds/clients/parse-under-advisory-lock-deadlocks-with-migration.py`.
