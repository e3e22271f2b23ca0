# Setting up a move without holding anyone

## Problem

A move puts three kinds of trigger on live tables, and takes them off again: guards, capture, and the stand-ins of foreign keys.
`CREATE TRIGGER` waits for every open writer and holds all later ones meanwhile. The mover waited 100 ms for each table and tried again,
so each try was a stall, and a key needed two tables at once, in an order that some writer always reversed. With 420 tables that each
have a key to one shared table, and a writer a second that stays open for 3 s, a group took 1-3 minutes to prepare and the p99 was 2 s.

Three races had the same root. After any DDL, the store brought *every* table's guard and capture up to date, in the client's transaction and
with no limit on its waits. So DDL on one table did a waiting mover's work on another, and held its writers for 11-21 s. And it could undo that
work: one `finish` put capture back on a table that another had just released, whose outbox was then dropped.

## Options

| Option | Writers wait | With a writer always open |
| --- | --- | --- |
| Short lock timeouts, as before | 100 ms to 1 s, at each try | Never ends |
| Routers hold the group, as in a flip | A flip's stall and the DDL, for both ends of each key | Must fail that writer, in other teams' tables too |
| Leave the triggers on for good | Once | The same, once; and a group at rest pays for them |
| **Write the catalog's rows, then wait out older writers** | Never | Waits for it, and nobody else does |

Only the first and last were built. The last is what `CREATE INDEX CONCURRENTLY` does. The executor copies a table's triggers at the start of
each statement, so the strong lock is there only to make the change happen at one moment, and a move does not need one.

A trigger's condition is a parse tree that SQL cannot write. So PostgreSQL creates the trigger on a mould with the same column numbers, and two
updates hand it to the table. A test compares every catalog row with those of a trigger made the usual way, on partitions too. It found that
PostgreSQL gives a partition's copy no dependency on the column.

The price is reliance on `pg_trigger`, `pg_depend` and `pg_class` as versions 15-18 have them. That test is the alarm for a new version.

## A key in stages

Without a moment at which both tables are idle, old and new transactions meet. The first idea was to run PostgreSQL's triggers and the
stand-in side by side for a while. That is wrong for the parent: after `SET id = id + 1`, a cascade that runs twice moves children twice. It is
right for the child, whose check only takes a lock. So the child first takes both locks, then the parent changes over in one step, and then the
child drops the old lock. Each pair of neighbouring stages shares a lock. That costs three waits, so up to 9 s beside writers of 3 s.

A statement reads each partition's triggers at another moment, so a row that moves between partitions could miss both actions. A partitioned
parent first got the strong lock for that one step, which a slow writer that is always there kept out. Now
[the statement finds out, and fails](bugs/k45-move-never-set-up-beside-slow-writers.md).

Triggers are switched off, waited out, and only then removed. One that a cascade has queued is looked up again when it fires, and PostgreSQL
skips it if it has gone.

## Steps and DDL

Each of the mover's transactions takes one lock in the store, which a router's DDL takes shared before it touches any table. DDL looks only at
the tables that it has locked. A step commits after 25 ms, and steps queue on a second lock, so DDL waits for one at most. A step first waited
only 100 ms for DDL too, and lost its place again and again to migrations that took longer; it now waits 1 s.

## Emptying a copy

`TRUNCATE` refuses a table that another references, so `finish` deleted such a table's rows one by one. And subscribers repeated either.
Hiding the table's triggers from `TRUNCATE` would cure the first only. The table now trades its file for that of a new empty table, which is
dropped. A test holds the log under 500 kB for 8 MB of rows, and a `pgoutput` slot to silence.

## Slow writers in a flip

Carrying an open writer over would need its uncommitted rows in the new owner. Failing it is simple, so the question was when. A single long job
should be waited for, and named. So the flip fails writers only once it has seen two sets of them replaced by others. Ending their backends is not
enough: a transaction that has entered the group but holds no connection there could still read the old copy, so routers doom them first.

## Capture of many rows

One call of a statement trigger now notes all the rows of an `INSERT` or `COPY`. The backend's CPU for each row, as the median and range of five
alternated rounds, on PostgreSQL 15 on a heavily overloaded machine:

| Rows in a statement | No move | Row trigger | Statement trigger |
| --- | --- | --- | --- |
| 100 | 2.9 µs (2.3-3.9) | 10.7 (8.6-15.3) | 5.0 (4.0-5.1) |
| 1 | 47 µs (28-58) | 81 (69-100) | 71 (62-104) |

Updates, partitions and tables with no key keep the row trigger. So do servers from before 2026, whose transition tables miss the rows of a
`MERGE` that has an `INSERT` in its `WITH`.

## What was not measured

No time here is from a quiet machine. `BenchmarkHardSchema` is the schema above, and fails if the mover ever holds a client. At a load average
above 100 it took 18-35 s to prepare each of its first five groups, and over two minutes for the sixth, with each `ADD COLUMN` open for about half
of its 10 s. A profile after that run found lookups that trusted stale statistics of the catalog, and a flip that looked at every captured table again.
With those mended, plans kept between steps, and the load average still near 130, one run prepared each of the nine groups in 10-24 s and finished it in
17-51 s. No client was seen to wait for the mover, and none had an error. The changes were not timed one by one.

The copy's new limits (two chunks of 4 MB beside clients, and two workers for a small batch of the relay) are reasoned, not timed. So is opening
the sequences before a flip: with 188 of them, one hand-over on a cold connection took 45 ms of a 93 ms stall.

In the sample shop's sale, on the same overloaded cores, five flips stalled for 142-236 ms. In four of them the largest part, 78-136 ms, was the wait
for orders under way. An order enters its groups at its first deferred statement, though it holds nothing in a store until its batch. Letting it
cross the flip would take that wait out, and has not been built.
