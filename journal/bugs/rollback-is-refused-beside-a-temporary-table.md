# `ROLLBACK` was refused beside a temporary table

- **Found by** a model that tried the manual's refusals one by one.
- **How it showed.** A temporary table `b` had a permanent one's name. `ROLLBACK` got `0A000`, and the transaction stayed open.
- **Cause.** The router refuses any statement whose text contains such a name, and "rollback" has a "b". A savepoint of that name was refused too.
- **Fix.** Transaction control names no relation, so it skips that test.
- **Test.** The table `roll` in `internal/router/testdata/schema.sql`, which fails without the fix.
- **Cost.** None.
