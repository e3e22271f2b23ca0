# A role with no privilege can hold others up

- **Found by** an outside test of access, run by a model.
- **How it showed.** It takes one of cleave's advisory keys, or calls `cleave.pass_gate()` by dynamic SQL, and stays idle.
- **Cause.** Any role may take any advisory key, and cleave uses about fifteen.
- **Fix.** None: it is a limit, in `docs/guarantees.md`. A coordinator that ends idle holders was rejected, since `pg_sleep` defeats it and it could end a commit. Keys made from the secret show in `pg_locks`. Each lock would have to become a table that only cleave may lock.
  A router that looked for those keys after each statement would be defeated in the same way.
- **Tried.** The advisory functions were given a body in SQL that refuses cleave's keys, as `setval` has. On 15 that stopped plain and dynamic SQL. But only the planner applies such a body, and the role took the lock with
  `CREATE AGGREGATE pg_temp.a(int8) (sfunc = int8larger, stype = int8, finalfunc = pg_try_advisory_lock)`. Revoking the functions would take them from applications, and from the triggers that take the fence's lock as the writer.
- **One PostgreSQL does the same.** A role with no privilege leaves `BEGIN; PREPARE p AS TABLE t` open, and on a second connection sends `CREATE RULE` for `t`, which queues for its lock before
  any privilege is checked. Every read of `t` then waits. With `pg_depend` for `t`, so does all DDL. In both it is a wait, and never an answer.
- **Test.** `test/finds/access/role-with-no-privilege-stops-other-roles.py` shows both, on PostgreSQL 15 and 18.
