# A member of pg_write_all_data gets past setval's domain

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** A member of `pg_write_all_data` can still set cleave's sequences, such as an epoch, on a direct connection: by plain `setval` under a snapshot that is older than the sequence, by a stored value of `cleave_settable`, or by `ALTER TYPE`.
- **Cause:** The guard is a domain's check. It passes an OID that its snapshot lacks in `pg_class`, and a value can have the domain's type without passing it.
- **Fix:** open.
- **Test:** `test/finds/access/all-data-writer-gets-past-setvals-domain.py`.
