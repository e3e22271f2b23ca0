# A member of `pg_write_all_data` called `setval` past its guard

- **Found by** the project's own records, and then by trying it.
- **How it showed.** A group's epoch was set by `cleave_setval`, by an aggregate, by a binary fast-path call, and by a recursive SQL function in an argument of `setval`.
- **Cause.** The guard is a body that the planner puts in. The fast path's helper ran it as a superuser.
- **Fix.** See [untrusted-input](../untrusted-input.md#setval).
- **Cost.** A domain in `pg_catalog`, and a PL/pgSQL call whenever `setval` is planned.
- **Test.** `access/all-data-writer-calls-setval-past-its-guard.py`.
