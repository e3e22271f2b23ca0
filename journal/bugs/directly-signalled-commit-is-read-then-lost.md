# A signal from a function or a direct connection showed a commit that was then lost

- **Found by** an outside test of stores, run by a model.
- **How it showed.** `pg_cancel_backend` on the store ended a writer's wait for its standbys. Another client read the row, and a failover lost it.
- **Cause.** PostgreSQL makes a commit visible as soon as that wait ends, for whatever reason. Only calls in a statement's own text were held back, by the router.
  That guard was also blind for a member of `pg_signal_backend`, who is not shown what others wait for.
- **Fix.** The backend now [waits where it logs its warning](../signals.md). The rest of this entry is about the first fix, in which a new primary put both functions behind a guard, in every database. While the target writes its log
  or waits for the standbys, a terminate waits, and a cancel is dropped if it proves too late. The guards have the originals' names, privileges and comments, and stored
  expressions are bound to them, so dumps and comparisons of schemas see no change.
- **What would not work.** A built-in function is called by its OID, whatever its row in `pg_proc` says, so the row cannot just be given a new body.
  Revoking the functions would break applications, and binds no superuser. Renaming the originals in `pg_catalog` would spoil the dump of a view that calls one.
- **A bug of the first fix,** which another outside test found: the originals were hidden in `pg_toast`, which `pg_read_all_data` may use, so a `REVOKE` could be passed. No call can now match their signatures.
- **Test.** `test/finds/stores/directly-signalled-commit-is-read-then-lost.py` and `TestNoSignalFunctionShowsACommitThatTheStandbysLack`.
- **Cost.** A look at the list of backends for each signal, and one query in each promotion. A managed store's `pg_catalog` is no longer quite stock.
