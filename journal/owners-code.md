# Running a table's code as its owner

## The problem

The mover is a superuser, and a team that owns a table can put any function in its checks, indexes, generated columns and
domains. The first version ran those as the mover, and the manual said to move only tables whose owners you trust. That made
every team an administrator.

It was thought to concern only inserts in the follower. It also concerns a plain `SELECT` in the owner: the planner folds
constants in index predicates and statistics, which is how cleave's own seals work. A cast from text to an enum runs on each key.

## Options

Only the last was built.

| Design | Why not |
| --- | --- |
| `SET ROLE` or `SET SESSION AUTHORIZATION` | The code can reset either. The test's spy does. |
| A `SECURITY DEFINER` wrapper | The code can leave a setting, a temporary table, a held cursor or a deferred trigger for the superuser to run. |
| A login role for each owner | It keeps `COPY`. But an external store's `pg_hba.conf` need not admit it, a forced policy needs `BYPASSRLS`, which is more than the owner has, and a keyless table must commit with the position, in a transaction that all owners share. |
| Refuse such tables | A domain is enough to be refused. |
| **A security-restricted operation** | `COPY` cannot run inside one, so rows go through a temporary table as text. |

PostgreSQL's own logical replication uses a restricted operation from version 16 on, but SQL cannot ask for one. `ANALYZE`
enters one, as the table's owner, to evaluate an index's predicate. So the mover keeps a temporary table of one row for each
owner, with a predicate that runs the pending statement. It writes no statistics and no log. A sequence proves that the
statement ran exactly once, since a skipped one would lose rows in silence.

Two million rows were copied at 258,000-304,000 a second that way, against 395,000-563,000 with `COPY` (`BenchmarkBackfill
-confined`, three alternated runs on one quiet 8-core machine).

## Which tables

Only those that may run code, so that the rest keep `COPY`. The test is a list of what is allowed: a few kinds of
expression, and immutable functions that are built in or written in C. "Built in" alone is not enough, because a check may call
`query_to_xml`.

A domain straight over a built-in type is judged by its checks, in the same way. `ALTER DOMAIN` need not see a column that another transaction is adding, so it waits for
all unconfined writes, and each of those looks at its table's domains again.

A table can gain code between the mover's look and its statement. `CREATE STATISTICS` and `CREATE INDEX CONCURRENTLY` take no
lock that conflicts with the mover's, and the mover's snapshot in the owner is older than its statement. So the mover holds an
advisory lock that such DDL waits for, and checks that the layout it sees is still the latest version of that row.

## What else it found

- A restricted operation may create temporary *types*, and those come first in a path that does not name `pg_temp`. The
  mover's paths now name it last.
- DDL in a `REPEATABLE READ` transaction whose snapshot was older than the move saw no captured table, and left the layout
  stale. It now fails with `40001`.
- The check that an attached table is empty was a query, run as a superuser on that transaction's snapshot. It now looks at the
  file's size.

The code still runs in the replica role, with the mover as `session_user`, as it would under native replication.

## Seeding

Seeding was thought to run only domain checks, which `cleave.checked_constant` could have refused. A function that reports its
caller was put in eight places, and a store seeded from each, on PostgreSQL 15:

| Where | Seeding ran it as a superuser |
| --- | --- |
| A domain's check, for an array constant in a view or for a partition bound | Yes |
| A generated column, a partition key, a partitioned table's check | Yes |
| A plain table's check; an index's predicate, with or without a foreign key | No |

Refusing the domains would stop nobody, since the same owner can write a generated column. Refusing all five would turn away
ordinary schemas, for tables that are not even moving. The plan was to create each object in a restricted operation as its owner.

That fails on privileges: an owner need not have `CREATE` on its schema or own the parent, and a grant for the occasion is one that
its code could use too. But PostgreSQL keeps no result of that code. It stores expressions unfolded, and the first store has already
accepted the constants. So an event trigger makes each immutable function return a constant, and hides each domain's checks, from
its creation until the restore's transaction ends. The spy, now in nine places, reports no superuser through a move, two
flips, a reversal and the finish.

The constant was first always null. That folded the partition key `n + f()` to a constant, which PostgreSQL refuses, so a number is now 7.
A key that joins a text function's constant result to a column still fails to seed, with that error.

## The search_path

The mover's path names no application schema, so a function in an index that called another without a schema failed for ever. The
statement now runs with the owner's default path, if the table has such a function. That is not enough from PostgreSQL 17, where
`REINDEX` and `ANALYZE` set a path of their own. There the function gets the path as its own setting, by a change to
`pg_proc` that the same transaction takes back.
