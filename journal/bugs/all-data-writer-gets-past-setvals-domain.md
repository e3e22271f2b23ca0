# A member of `pg_write_all_data` got past `setval`'s domain

- **Found by** an outside test of [the last fix](all-data-writer-calls-setval-past-its-guard.md), run by a model.
- **How it showed.** An epoch was set under an old snapshot, by a stored value of the domain, and after `ALTER TYPE`.
- **Cause.** The guard passed an OID that it did not see in `pg_class`, and a value could get the domain's type without its check.
- **Fix.** The guard asks `pg_identify_object`, and refuses an unknown OID. Nobody has `USAGE` on the domain, so no column or attribute can have it.
- **Cost.** None.
- **Test.** `access/all-data-writer-gets-past-setvals-domain.py`.
