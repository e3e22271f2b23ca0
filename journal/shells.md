# Shells and seals

## Problem

Every store has the whole schema, so each holds empty or stale tables. A read of one is a wrong answer with no error, and
a router cannot see every read: views, function bodies and dynamic SQL hide them. PostgreSQL has no trigger on `SELECT`. The
guard has to switch at a flip without DDL, and must bind superusers and table owners, since applications often are.

## Options

| Option | Why not |
| --- | --- |
| Revoke privileges | Does not bind a superuser, and changes what `abort` must restore. |
| Row security | Binds neither superusers nor `BYPASSRLS` roles, and refuses `COPY FROM`. |
| Rename the table, or put a view in its place | DDL in the stall, and existing views follow the renamed table. |
| A guard call before each transaction | Covers only what the router knows a statement reads. |
| **A statistics expression that raises an error** | Chosen. |

The first four were ruled out by their documented behaviour, and not built.

When the planner opens a table it constant-folds the expressions of its extended statistics, built or not. So
`CREATE STATISTICS ON (cleave.seal(1)) FROM t`, with the function declared immutable, runs code at each planning of a scan
of `t`, for any role. The expression names no column, so no column change can drop it.

A cached plan pays nothing. Planning a point read took 17.8 (11.1-18.1) µs of server CPU against 12.8 (8.2-13.7) on
PostgreSQL 15, and 16.5 (16.1-16.9) against 13.1 (12.6-13.2) on 18. That is `experiments/fence/guards.sql`, five alternated
rounds on a shared, loaded machine. Only shells and moving groups have seals.

This leans on behaviour that PostgreSQL does not promise. The tests in `internal/store/fence` pin it, and pass on 15 and 18.

## What had to be added

- **Cached plans** have passed the seal already. Sealing repeats a `GRANT` on cleave's schema: a change to any schema's row
  makes every backend drop its plans, and it locks no table.
- **An old snapshot** on the target would see the copy from before it opened. Above `READ COMMITTED` the seal also demands
  that the snapshot shows the opening.
- **`ANALYZE` folds the expression too**, even at a statistics target of 0. So does an index build, when it plans its
  workers; that was found only when a test ran `CREATE INDEX` on a shell. The seal lets both pass by looking for its own
  backend in the progress views.
- **Sequences** have no trigger or plan. A shell's sequence is set to its last value, so `nextval` fails. That happens
  after the values are durable in the hand-over, because `setval` would survive a hand-over that rolled back.

## DDL that changes a relation's group

"A table is in its root's group" lost data on paper: a partition detached from a moved table fell into group 0, whose
store has only its shell. Attaching a filled table hid its rows the same way. A sequence made in one statement and put in a
moved table's default in the next was exhausted in both stores. Each store now remembers every relation's last group. A
detached partition keeps it, an unused sequence is restarted at its new owner, and the other cases are refused.

## Comparing schemas

Printed definitions looked like a free way to compare two stores. They differ straight after seeding: `CHECK (kind IN ('a',
'b'))` on a `varchar` prints with other casts once it has been printed and parsed again. The comparison drops casts, aliases
and brackets. Since it can miss things, it only *clears* the doubt; an event trigger raises it, for any DDL that no router sent.

## Reads that plan nothing

**`pg_dump`** uses `COPY t TO`, so it dumped shells as empty tables and exited 0. That is the worst way to lose data.

| Option | Verdict |
| --- | --- |
| Row security, which turns `COPY` into a query | Backups run as superusers, whom it does not bind. Not built. |
| A table in cleave's schema that cannot be read | `--table` and `--schema` skip it. Not built. |
| A seal on `pg_transform`, which `pg_dump` reads after it has locked its tables | Chosen. It looks at the transaction's locks, so a dump of only owned tables works. |

The first version read a view of cleave's, and failed every dump: `pg_dump` forbids views that are not the system's. It cannot
tell `--schema-only`, which takes the same locks. A bare `COPY t TO` still reads a shell. `DoCopy` consults only privileges and row
security, neither of which binds a superuser, and both are part of the schema that clients and backups read from the first store.

**A cached plan** survived the `GRANT`, in a transaction that already held the table's lock: a backend reads invalidations only
when it starts a transaction or takes a new lock. Nothing makes it look, so a flip now ends such transactions, after the seal
has committed. Routers, cleave's own readers and `pg_dump` are spared.

**A `CYCLE` sequence** has no state in which `nextval` fails. Clearing the flag in a shell works, but the first store's catalog is
what clients and backups see, so there it would be another wrong answer. The flag is cleared in the other stores, and such a
sequence may not leave the first.
