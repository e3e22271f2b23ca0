# Refusing a direct COPY TO of a placeholder

**Problem.** An export job that stayed on the old store got an empty file and exit status 0. `COPY table TO` plans nothing and fires no trigger.
From `DoCopy` and `BeginCopyTo`, it consults privileges, row security, the relation's kind and its file, and for an empty table calls one function that a
catalog names: the handler of its access method, when the backend first opens it.

| Option | Result |
| --- | --- |
| Row security, or no privilege | Binds no superuser, and every client sees it in the first store's catalog. `experiments/fence/copy_of_placeholder.py` |
| Another kind of relation, or no file | Refuses everyone, and then DDL through a router fails. |
| Refuse the direct logins of roles that may read a moved table | Ends direct use of the tables that stayed, which the manual allows. |
| A handler that refuses only a `COPY` | Misses every connection that has opened the table before, even by a query that was refused. |
| A handler that refuses every direct open | No hole, and it was the plan. But the manual has operators run DDL on placeholders, and the tests showed `REINDEX`, sizes and `pg_get_expr` there. `information_schema.columns` and a plain `VACUUM` open every table, in every store. |
| **A handler that refuses all but DDL, upkeep and questions about the catalog** | Chosen. |

**A backend asks the handler once,** so after an admitted look its `COPY TO` passed. It has to forget the table, and only an invalidation makes it. One that arrives while the entry is
built only has it built again. So the handler's last statement deletes a *decoy*, a foreign key's row that it has just written. Nothing advances the command counter after an SQL function's last statement,
so the invalidation waits until the command ends. A row of `pg_attribute` or `pg_index` would do, but two lookers would wait for each other at its unique index.

| What still left the table open | Answer |
| --- | --- |
| A command that fails discards its pending invalidations | Every other call also makes one at once, which an abort repeats. The first version left a pending one in that call too, and looped for ever. |
| Opening the TOAST table used the pending one up | It gets a decoy too. |
| DDL hears of it with the table open | An event trigger makes another. |
| So do `ANALYZE`, `REINDEX` and `CLUSTER`, which fire none | They are admitted only as a whole transaction. |
| A standby and a read-only transaction cannot write | Refused. Roles with no `SELECT` were spared at first, but a later `GRANT` of a role reaches no relation cache and fires no event trigger. Monitors mostly want sizes, so those are now read from the files, with no table opened. |
| A suspended portal's command has not ended when a `COPY` follows it with no `Sync` | It leaves a cursor on `cleave.tripwire`, and a decoy for that. An open table is rebuilt when its invalidation is heard, so the tripwire's handler runs as the `COPY` ends, and fails it. |

The handler cannot tell that its portal has a limit of rows, and refusing every look by the extended protocol would stop an ORM's check of its schema. Hence the tripwire.
Version 18's `pg_get_sequence_data` returns a record, and the planner inlines no such function, so it swaps names with a helper.

**The handler is volatile SQL.** It runs wherever a table is opened. Logical decoding has no snapshot there, so a stable SQL function crashed the WAL sender, and PL/pgSQL raises an error.
But a volatile one advances the command counter, in the middle of whatever command opens the table. To see what that breaks, PostgreSQL's regression tests ran with
every table on such a method, beside a run with a plain alias of the heap:

| Run | 15.18, 217 tests | 18.6, 231 tests |
| --- | --- | --- |
| As they are | `foreign_key` differs | `foreign_key` differs: `DETACH PARTITION` gets `could not find tuple for parent` |
| With the relation cache emptied before each DDL command, and the keys' tables opened before a `DETACH` | No difference | No difference |

Three more tests print the handler's name, and about 22 fail in both runs, which lacked the suite's C library. Hence `cleave.open_before_detach`. Those runs missed [an invalidation in mid-statement](bugs/migration-gets-xx000-in-a-guard.md).

**Only a store that does not own a table gives it the method,** so no live table runs the handler, and `pgstattuple` and `amcheck`, which insist on the heap, go on working.
The hand-over [gives it to the old copy](bugs/direct-copy-is-stale-until-the-flip-returns.md). The handler admits everyone to a group that is open, so the mover takes it off the new owner's tables after the flip.

**Wrong guesses.** Decoding was first recognised in a PL/pgSQL function, which passed the plain tests. But each of its queries sets the active snapshot's command id, and in decoding that is the
historic snapshot itself. After a `TRUNCATE` and an insert in one transaction, every slot stopped for good with `could not map filenode`. The one query of an SQL function sets nothing.
`test/finds/moves/placeholder-is-decoded-and-vacuumed.py` holds that. The handler also first knew a router's connection by `cleave.catalog`. A connection that only describes a statement has not set that yet, so a fresh one was refused.
