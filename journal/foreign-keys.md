# Foreign keys between stores

## The problem

Every checkout writes children whose parents are in another store: the order refers to a customer, and its reservations and
invoice refer to the order. Parents are rarely deleted. So a child must be nearly free, and a delete may be slow. The errors
must be PostgreSQL's own, at the same statement, because applications catch them.

## Who locks what

| Option | Verdict |
| --- | --- |
| Lock the parent `FOR KEY SHARE`, as PostgreSQL does | The parent's store joins every commit. Kept only for deferred hot-row inserts whose parent the transaction did not insert. |
| Lock in the child's store, and probe the parent on the transaction's own connection | Holds a second pooled connection until the commit. Kept for transactions that have written that store or keep a snapshot. |
| The same, with probes shared between sessions on a system connection | Chosen. |

`experiments/keys/run.sh` gives transactions a second for one child insert, from 32 clients through one router, with parents
drawn from a Zipf distribution. The first two options are written out in the client's SQL on a table with no trigger, so they
are flattered by the trigger's cost and pay one more client round trip. The 32-core machine ran other tests at a load average
of 90 to 250, so compare within a round only.

| Round | No key | Lock the parent | Own connection | Shared probe |
| --- | --- | --- | --- | --- |
| One node a store, in memory | 14,027 | 5,003 | 7,270 | 6,207 |
| | 9,478 | 3,230 | 5,884 | 4,022 |
| | 6,215 | 2,962 | 4,560 | 4,427 |
| Three nodes a store, on disk | 3,780 | 1,443 | 4,803 | 3,781 |
| | 6,119 | 2,006 | 601 | 348 |
| | 937 | 539 | 841 | 879 |

Locking the parent lost to the shared probe in five rounds of six. The fifth round is a spike of other load. I expected sharing
to beat the own connection on throughput, and this does not show it: a probe served only three transactions on average. It
stays because it holds no connection in the parent's store, which the whole company's other traffic also needs.

## Buckets or exact locks

The first design locked one of a fixed number of buckets of keys, to bound the lock table. But then one slow delete stalls a
fixed share of all checkouts, which pile up until they fill the pools, and unrelated transactions can deadlock. The product
locks the key's own 64-bit hash, under an intention lock on an empty table, and a transaction with many keys locks that table
instead. Table locks are needed because bulk writers must share with each other, deleters with each other, and neither with the
other kind, which advisory locks cannot say.

CPU time of one backend for a transaction that inserts one row, in µs, over six runs:

| No key | PostgreSQL's own | Buckets | Exact, with intention lock |
| --- | --- | --- | --- |
| 7-9 | 15-24 | 33-45 | 33-60 |

Exactness costs about 7 µs at the median. A trigger that does nothing but raise a notice already takes 20-25. One cut down to
two expressions for integer keys, with no `SET search_path`, took 18-29 against 31-42 for the product in the same minute. That
is perhaps one core at 10,000 orders a second, for a second template that is unsafe if one name is left unqualified, so it was
not kept.

Bulk statements are linear. On the three-node cluster, `COPY` of 50,000, 100,000 and 200,000 children with distinct parents took
2.0, 3.5 and 5.0 s, and the cascade from their parents 4.6, 5.0 and 8.1 s.

## Holes found in the design

- **A note can outlive its write.** A function's `EXCEPTION` block undoes the row and its advisory lock, but the notice has
  gone out. "Is the parent still missing?" cannot confirm a cascade either, since `SET id = id + 1` refills the old keys.
  Removed parents therefore go into an unlogged table, which rolls back with them, and the note is only a doorbell.
- **Remembering a checked parent is unsafe** if the lock that went with it was rolled back, or the note was forged. Only notes
  whose context shows the stand-in and nothing else are remembered.
- **A cascade must not run as cleave's superuser**, or a table's owner gains that role through a trigger. It runs in a
  function that the table's owner owns. My first guard looked that function up in the catalog, and failed for a `REPEATABLE READ`
  snapshot older than the stand-in. It would also have missed a late `ALTER FUNCTION`. The function now checks who it runs as.
- **An update that moves a parent to another partition fires the delete trigger**, which would have cascaded a delete.
- **A deferred trigger can write a child during `COMMIT`.** The router fires such triggers first.
- **`DETACH PARTITION` and `ADD FOREIGN KEY` validate against a shell**, and pass or fail for no reason. The router validates.
- **Nobody reads the notes of a hot-row batch.** An insert that was deferred before its key got a stand-in was never checked.
  `TestDeferredStatementsKeepForeignKeys` commits the orphan if that guard is removed.

## Telling a router from an impostor

A stand-in only sends a note, so it must know that somebody reads it. It went by `cleave.catalog`, which any role can set on a
connection of its own; a test made orphans that way.

| Option | Verdict |
| --- | --- |
| The token in a setting | The application's functions can read settings. Not built. |
| `currval` of a private sequence | Cheap to check, but setting it is a write, and `DISCARD SEQUENCES` clears it. Not built. |
| A digest of the token and the process id | Ids come round again. Not built. |
| The same with the backend's start time, checked when the trigger is planned | Chosen. |

Reading the start time copies every backend's status, which is too slow for each row. But the answer cannot change, so the check
is declared immutable and raises its error in the planner. A plan that exists has passed it, and a row pays nothing:
`track_functions` counted one check for 1,000 inserts. Twelve alternated runs took 37-83 µs a row (median 62) against 40-75 (66)
before, at a load average near 200, so no difference shows.

## Whose rights a check has

The checks first ran as cleave's superuser, since they only read. But the planner evaluates a table's index predicates, so an owner
who indexed `WHERE id > my_function()` had that function run as a superuser. Each check now belongs to its table's owner.

That was not enough for the shared probe, which ran on cleave's own connections: code that runs there as anyone can change the
session's `search_path` or replace its prepared statements. Sharing only for tables that have no such code would race with
`CREATE INDEX`. So probes use the application's pooled connections, and are shared between the sessions of one user.
In six alternated runs of 6,400 child inserts from 16 clients, the router and the parent's store spent 452-570 µs of CPU on each,
against 437-611 before, on a shared machine at a load average near 50.

## Functions that could notice

A late check was listed as a difference, and some of it was silent: a function that deleted a parent and put it back succeeded
where PostgreSQL fails. A trigger cannot wait for another store, so these cases can only be refused. Refusing every function that
writes a key, or has a handler, would have been simplest, and would have broken calls that violate nothing. The router refuses on
evidence instead: the order of the notes, a note whose row has gone, or a removed parent that still has children at the end.

## The order of keys

Random schemas gave a different answer from PostgreSQL in 5 seeds of 24, two of them a 23503 for a delete that PostgreSQL
accepts. The design had taken a cascade for a nested statement. It is not: `ri_PerformCheck` runs it with triggers left to the
outer statement, and `AfterTriggerEndQuery` drains that one queue, so PostgreSQL goes breadth first. A cascade that a router
sends is a statement of its own, whose checks fire as it ends. That breaks an everyday schema: customers cascade to orders and
invoices, and invoices refer to orders. The reverse was silent, and no seed had shown it: a deep cascade ran first, and a check
passed that PostgreSQL fails.

| Option | Verdict |
| --- | --- |
| Stand-ins for every key that is connected to a crossing one | Exact, but children inside one store would pay for a probe. Not built. |
| All of a round's cascades in one statement | They run as different owners, and may change one row twice. Not built. |
| Retry a failed cascade after the others | Accepts deletes that PostgreSQL rejects. Not built. |
| Work out each key's rounds from the catalog, order the work by them, and refuse what is left in doubt | Chosen. Only a statement that removes a parent pays. |

Three more causes turned up on the way:

- **`SET DEFAULT` rechecks after each parent.** If the default goes first, PostgreSQL passes it and leaves the rest to the
  children's check. I read this seed as a missing cascade; it was the batch. The recheck now starts at the first parent with children.
- **`pg_dump` lists keys by name,** and PostgreSQL fires them by age, so seeding changed the order of keys inside a moved group.
- **A trigger's `WHEN` is evaluated as the table's owner inside a cascade,** so it could not say who had removed the parent.

The same seed had plain PostgreSQL accept a `DELETE` in one run and reject it in the next, since its answer follows the order of
rows on disk. The test now takes rows by index on both sides.

Which of two violations is reported cannot be matched: a stand-in cannot wait for another store while the store's own keys go
on firing. The test accepts another SQLSTATE only if plain PostgreSQL comes to that very constraint once those that it reports first
are switched off.

## A wrong guess

Under `REPEATABLE READ` I first locked a parent that another transaction had touched, to get PostgreSQL's 40001, and thought
the deadlock with a deleter would need a narrow window. It needs none: the deleter holds the row and waits for the key's lock,
which the writer holds. Eight sessions on two parents hit it 141 times in a minute, and kept a move from ever getting its table
locks. The router now looks at the newest rows first, and asks for the row lock only when the parent is gone. Two runs through
seven move commands then had 3 deadlocks in 88,000 transactions and none in 41,000.

## How it is tested

`internal/cross/foreignkey` runs the same statements, two-session interleavings and schema changes on a cluster and on one
PostgreSQL, and compares results, errors' codes, texts and names, and who had to wait. It hunts for orphans through moves, flips, failovers and
router crashes. With the deleter's lock removed the hunt finds one, and with the barrier removed the test of a child inside a
delete's commit fails.
