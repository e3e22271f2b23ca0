# currval, lastval, modes and notices differed in small ways

- **Found by** an outside test of sessions, as leads, and by reading.
- **How it showed.** `CASE WHEN false THEN currval(...) END` got `55000`. `lastval()` was older after `ALTER TABLE ... ADD ... serial`. `TRUNCATE ... CASCADE` sent its notices once for each store. `SET TRANSACTION DEFERRABLE` under a savepoint failed only at the next statement. `AND CHAIN` after an error kept modes that PostgreSQL drops, and dropped some that it keeps, so that the router and its stores could differ on the isolation level.
- **Cause.** The router raised the error while it rewrote the call. DDL's draws were not read back. Each store ran the whole `TRUNCATE`. No store had begun, so none checked the mode. An error kept the `BEGIN` and forgot `SET TRANSACTION`.
- **Fix.** The call becomes an expression that fails when it is evaluated. DDL that may fill a column is read back in each store. Only the first `TRUNCATE` is heard. One store begins. An error goes back to the modes that the transaction began with, as PostgreSQL's does.
- **Not reproduced.** `'10:00 today'::timestamp` and `SET TRANSACTION ISOLATION LEVEL` under a savepoint had been fixed before.
- **Test.** `test/finds/sql/sequence-values-and-modes-differ.py`.
- **Cost.** Such DDL goes through the stores one at a time.
