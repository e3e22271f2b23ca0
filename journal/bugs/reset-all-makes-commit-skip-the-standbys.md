# RESET ALL made a commit skip the standbys

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** A read showed rows that a failover then lost.
- **Cause.** The fix of [K19](K19.md) started a connection with `synchronous_commit = off`, which `RESET ALL` then brought back.
- **Fix.** Connections are started only with options on an allow-list.
- **Test.** `test/finds/stores/reset-all-makes-commit-skip-the-standbys.py`.
- **Cost.** Within a statement, a reset of any other option still gives the default.
