# What functions do out of a router's sight

## Problem

A [seal](shells.md) stops a planned read of a shell. Scripts against a real cluster showed three ways round it, each a wrong
answer with default settings:

- `ALTER COLUMN ... USING f(code)` set a column to NULL, because all DDL passed the seals, and so did the functions that it ran.
- `setval` of a computed name changed the shell's sequence and reported success. Large objects were made in the wrong store.
- `EXCEPTION WHEN OTHERS` caught the refusal, so a best-effort audit trigger dropped its rows.

And DDL in a function was refused everywhere once one group had moved, which stops job queues and partition managers.

## A refusal that nothing catches

| Option | Verdict |
| --- | --- |
| A notice beside the error, on which the router fails the transaction | A lone statement has committed before the router reads it, and a direct connection has no router. Not built. |
| A mark that survives the subtransaction, checked at commit | Nothing runs at commit that the subtransaction's rollback does not take away. Not built. |
| Always end the connection | Certain, but costs a session its temporary tables and savepoints for an ordinary error. |
| `assert_failure`, which `WHEN OTHERS` lets pass | A handler can name it or its class `P0000`, and PL/Python takes any error. |
| **The last two, chosen by the call stack** | The true SQLSTATE with no handler, `assert_failure` under one, and the end of the connection if the stack's source names that class or another language is installed. |

All of it runs only once the refusal is certain, so no other statement pays.

## Who is planning the scan

DDL has to plan scans of shells, to size an index build and to validate a key. The innermost frame of `PG_CONTEXT` tells those
from a function's query. The first version asked through volatile functions, whose command counter showed `DETACH PARTITION` its own
half-made change (`XX000`). Frames are translated, so they are read under `lc_messages = C`; that setting's default is empty,
which `set_config` rejects, and only a rollback brings it back.

A strict seal would refuse `ADD COLUMN ... DEFAULT f()` even with `f`'s table beside the altered one, since the other stores
evaluate the default for their empty shells. There the seal passes, and drops the plan. The router first chose those stores by
its catalog, which is wrong after a rename in the same transaction. The store now decides.

## Uses that plan nothing

| Option | Verdict |
| --- | --- |
| A statistics object on the sequence, written into the catalog | Sees `SELECT` but not `setval`, and no dump could restore it. Not built. |
| Look in `pg_locks` afterwards | cleave itself locks every shell sequence, in each DDL transaction and to read back `currval`. Not built. |
| **Compare `pg_stat_get_xact_*` before and after** | Counts failed and rolled-back uses too, and covers large objects, `COPY TO` and extensions' tables alike. |

That is two more statements in the same pipeline, and only around one whose tables are not all known. A direct connection has no
such statements, so `COPY shell TO` and `setval` still pass there. Row security would stop the `COPY` for ordinary roles, but not for
a superuser, and would show in the first store's catalog and in every backup.

## DDL in functions

Running the whole block in every store, as before, goes wrong when it branches on rows: a handler for `unique_violation` fired only
in the owner, and the schemas parted silently. An event trigger cannot print a command without C code, but the call stack quotes
its text. So the store keeps the stack, role and settings in a table that rolls back with the subtransaction, and whose deferred trigger
lets no row commit. The router parses the text out and repeats it.

The role is noted by a second event trigger, since the first runs as cleave's user. At first the capture's own DDL fired between the
two, and a moving table's `ALTER` was replayed with cleave's `search_path`. They are now adjacent by name, and compare stacks.

The same replay carries what the application's event triggers do, so those can fire in the first store alone.

## Trigger depth

A cascade could run inside a trigger of cleave's, to raise `pg_trigger_depth()`. That mends `BEFORE` triggers and breaks `AFTER`
triggers, which PostgreSQL fires once its own trigger has returned. One statement cannot give both, so such a cascade is refused.
