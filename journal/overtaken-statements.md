# How does a router learn that a migration has overtaken a statement?

A router plans a statement by its copy of the catalog, and the store reads the definitions later, once the statement has its locks. A migration that commits in
between gives it triggers, views and functions that the plan does not show. Resetting pooled connections after each schema change hid the settings from other
sessions, but the statement's own session still lost them, and locks and temporary tables reached strangers.

| Option | Why not, or why |
| --- | --- |
| Ask the store after each write | A round trip for each, and reads were left out. |
| Announce DDL to the routers before it commits, and ask only then | Costs ordinary statements nothing. But DDL on a direct connection cannot announce itself: nothing in its transaction is visible, and to wait out the leases would hold its locks for up to 660 ms more. |
| Keep the version in a function's body, and let the planner fold it | It is an edit of `pg_proc` in each DDL transaction. A backend can also read a new function by a cache miss before it hears of the new version. |
| Read `cleave.catalog` after each statement | A snapshot can hide the new row, and under a client's `enable_seqscan = off` the scan would be compiled each time. |
| **Read a sequence after each statement, in its pipeline** | Chosen. No snapshot hides it, and it covers direct DDL in the first store. |

A trigger on `cleave.catalog` sets the sequence to each new version, before that commits. Only if it is later than the plan's does the store look at the table, and
only if that is later too does it tell the router, by a notice. So a migration that stays open costs other statements no round trip, except at `REPEATABLE READ`. A lease's
renewal puts the sequence back after a rollback. A read that is a whole transaction already ended with a check that it had not written, which now has both tests.

## What the router does then

It waits for that catalog, plans the statement again, and compares the two plans. Settings, advisory locks, temporary tables, notifications and written tables are all seen to afterwards in any case.
Anything else that is new, such as a table to read behind a barrier or the transaction's time, had to be readied beforehand. Then the statement is undone and starts over, or gets `40001`.

An error in place of the notice would have been simpler, since it undoes the statement. But it would fail every long report and open transaction that any migration meets, and it leaves session locks behind.

## Cost

On PostgreSQL 15, on shared cores, a prepared point read took 27-35 µs of its backend's CPU, and 34-39 µs with the check as one more statement. One that is a whole transaction took 34-40 µs before, and 38-43 µs now.
`COPY FROM`, and a write whose rule returns rows, end their pipelines, so they pay a round trip. A deferred statement pays nothing.

## Code that runs after the check

A statement that fails ends its pipeline before the check, and a deferred trigger or a cursor's later `FETCH` runs after it. Their connection is checked once more as it is released, which costs them
a round trip. If the schema has changed it is closed, so no other session finds what was left. If the new plan could have left a lock or a setting, the session is ended too. To keep those for it would
take a check before the commit, which a replacement could still follow.

## Direct DDL in another store

That raises no version. So it runs the sequence far ahead, until [a coordinator has compared the stores](bugs/join-rounds-after-owners-own-migration.md) and raised one.
