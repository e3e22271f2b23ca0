# A role can hold one of cleave's locks

- **Found by:** A reading of the project's records, by a model.
- **Showed as:** A role with no privilege stalled reads across stores, DDL, and a moving group's writes. `status` said that all was well.
- **Cause:** PostgreSQL has no privilege for an advisory lock's key.
- **Fix:** [None is possible](../untrusted-input.md#cleaves-locks). `status` now names a session that has taken one which is only cleave's, with the command that ends it.
- **Cost:** `status` reads `pg_locks` while anyone waits for an advisory lock.
- **Test:** `access/role-with-no-privilege-stops-other-roles.py`.
