# A member of pg_write_all_data could set cleave's sequences

- **Found by** the fix of [the same hole in tables](all-data-roles-reach-cleaves-tables.md).
- **How it showed.** `setval` in dynamic SQL, or on a direct connection, changed an epoch. So would a loader that resets every sequence.
- **Cause.** That role may update every sequence outside the system's own schemas, and a sequence has no row security. The fence needs sequences, since it must read outside MVCC.
- **Fix.** `setval` gets its body as soon as cleave's user is a superuser, and that refuses cleave's sequences to other roles. Those that hold a state have a step so large that `nextval` fails.
- **Not chosen.** A sequence whose `pg_class` row is moved to `pg_toast` refuses that role in every way. But `pg_dump` and `pg_upgrade` leave it out while they keep the functions that name it,
  and each would have one name under a superuser and another before. A body for `nextval` would slow every insert.
- **What was left,** until [a later fix](all-data-writer-calls-setval-past-its-guard.md). A call that the planner does not replace: the fast-path protocol, an aggregate built on `setval`, or the helper `cleave_setval`. By one of those (N1, N36) a direct client could open an old copy and write it. A direct writer is now also held to the store's row in `cleave.authority`, which costs it one query a statement on a guarded table. Such a call can still stop a group's writes, or let a paused router's through. None happens by accident, and that role [can do as much on one PostgreSQL](../../experiments/fence/one_postgres_after_a_cut_over.py).
- **Test.** `test/finds/access/all-data-writer-sets-cleaves-sequences.py` and `access/all-data-writer-opens-an-old-copy.py`.
