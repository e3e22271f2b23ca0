# A load got 26000 while it prepared statements in pipelines

- **Found by** an outside test of hot rows, run by a model.
- **How it showed.** Once, with psycopg, under faults.
- **Cause.** Not established. The router did confirm a Parse before any store had seen it, and then dropped the statement after some errors. On one PostgreSQL, a failed pipeline and a `ROLLBACK` gave psycopg no 26000.
- **Fix.** That of `named-statement-confirmed-and-then-missing`.
- **Test.** The load, with its statements prepared again and the same seed, ran once afterwards: 2,746 transactions under faults, and no 26000. A second run had 6,489, and none.
- **Also.** A later outside test reports the same error from psycopg on one PostgreSQL, after a failed pipeline. This load, on one PostgreSQL with 2,273 injected failures, did not get it.
