# COMMIT raised nothing after a failover had taken a savepoint

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** psycopg's nested transaction returned success, and the order was gone.
- **Cause.** A failed transaction answers `COMMIT` with the tag `ROLLBACK`, and the driver had only logged that `ROLLBACK TO` failed.
- **Fix.** Such a `COMMIT` gets 40001.
- **Test.** `test/finds/clients/commit-raises-nothing-after-savepoint-was-lost.py`.
