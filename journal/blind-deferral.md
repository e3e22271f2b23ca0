# Defer only while blind

Outside tests found nine wrong answers with one cause. A transaction could read while its earlier writes were pending, and tickets and
notes had to imitate every lock that those writes should have taken: rows, parents, unique keys and tables.

Reads of steady tables, inserts that read nothing and savepoints [have since been let through](branches.md).

## The rule

All that a client is told of a deferred statement is checked when the statement is applied. If it learns nothing else, its transaction
is as if it had been sent whole at that moment. So anything that really runs and uses a table first runs all that is pending.
So does a commit that may fire a deferred trigger. Ids are the one thing that no batch can check, and tickets remain for them alone.

`SAVEPOINT` runs what is pending too. The old code ran such statements inside the later savepoint and again after a rollback, which
unlocked their rows for a moment and drew random values twice. With that went the levels, the versions and the undo log of own rows.

## Options that were weighed, and not built

| Option | Why not |
| --- | --- |
| A ticket with reads keeps its place against every later update | Two tickets can still read in the other order than they commit, and parents, keys and unseen locks are not covered. |
| Run the query again just before the commit, and compare | A window stays between that and the batch's lock, in which a locker that changes nothing passes. |
| Read under `LOCK ... IN SHARE MODE` until the commit | It is right, but shuts the catalogue to writers for a whole sale, and takes a connection for each order. |
| Run pending statements under the savepoints that were open when they were deferred | It would keep such checkouts batched. It needs the log of savepoints and the checks of foreign keys to be replayed in part. |

## What it costs

A checkout that reads any table after its update holds the row until it commits, as on one PostgreSQL. One that then pays for 0.1 s
serves 10 orders a second at that row, where it had served hundreds: see [K39](bugs/K39.md). The same goes for a savepoint after the
update, and for any trigger but a stamp of `now()`. Checkouts that only insert and update are batched as before.

## Wrong guesses

- The queue was thought to keep a paused router's grants. It drops them after 0.6 s. What was missing was the report of the wait to the coordinator.
- Letting every waiter go to the store after a second would have lost the order of holders behind any slow one. Only those who may hold a lock do.
- Rehearsals inside a transaction at first kept their table lock. A test of holders' inserts showed it, and they now roll back to their savepoint.
