# Statements that span stores

## The problem

After a split, the application's joins, views and `UPDATE ... FROM` still name tables that now live apart. They must give
PostgreSQL's answer, on one cut, with the transaction's own writes, and a join by one key must not read a whole table.

Writing an executor would mean redoing types, collations and every function. `postgres_fdw` takes its own snapshots on
its own connections, so it sees neither the cut nor the transaction's writes. Neither was built. Instead one store
evaluates the client's statement, with each other table replaced by a superset of the rows that matter. Narrowing is then
only an optimisation: when unsure, the router fetches more.

All figures are from PostgreSQL 15 on 32 cores that other work kept at a load of 130-200. Compare them only within a table.

## How rows travel

`experiments/shipping` carries rows between two connections into a three-way join, on skewed keys, and checks every
answer. Medians in ms, three alternated rounds:

| Way | 10 rows | 1,000 | 10,000 |
| --- | --- | --- | --- |
| An array for each column, as parameters | 0.9, 0.8, 1.1 | 5.3, 5.6, 5.3 | 42, 40, 38 |
| The same, with their size hidden from the planner | 1.0, 1.0, 0.9 | 5.6, 5.0, 5.5 | 36, 40, 47 |
| One JSON document | 0.7, 1.2, 0.9 | 8.6, 7.7, 8.0 | 61, 70, 83 |
| `COPY` into a temporary table | 3.5, 2.3, 3.4 | 8.5, 8.4, 8.6 | 21, 24, 32 |

Arrays won. The temporary table is quicker for large fetches, but a transaction that has used one cannot be prepared,
and it needs a privilege and a writable transaction.

A first run allowed parallel workers, and there the visible arrays took 125 ms at 10,000 rows against 37-48 ms hidden:
knowing the size made the planner start workers, which a loaded machine is slow to do. That looked like a reason to hide
the size. But with an equality filter on each side, the hidden arrays got a nested loop and took 28.8 s against 15 ms.

## READ COMMITTED

A transaction with writes of its own cannot import a snapshot, and each of its statements takes a new one. So during the
cut the router declares a cursor for each table, and passes the keys to it later in a setting.

The final statement could have been such a cursor too, which would leave the home's tables in place. Its arrays would
then be hidden from the planner, with the 28.8 s cliff above, and a write cannot be a cursor. So the home's rows are
fetched like any others. That costs: 76-85 ms against 32-34 ms for a join of 10,000 keys. A statement that is a whole
read-only transaction avoids it by running as `REPEATABLE READ`, which it cannot tell apart.

The table that a statement writes cannot be replaced, and is read later than the cut. Taken alone, that is a lost row:
`DELETE FROM orders WHERE NOT EXISTS (payment)` deletes an order that committed, with its payment, just after the cut.
So the write gets one more condition, that the row qualified on the cut. `TestWriteAfterItsCut` pins this down, and
deletes that order when the condition is taken out. Two simpler conditions lose on paper:

- The row's `ctid` was seen on the cut. An update in between changes it, and the write would silently miss the row.
- Fail if any column in a cross-table condition changed. `SET n = n - q ... WHERE n >= q` would fail under any contention.

That condition went by the primary key, and so had a hole: PostgreSQL follows a row to its newest version, and if that
had a new key the row was silently skipped. `TestWriteThatWaitsForItsRow` showed it in all ten pairs of statement and key
change, against plain PostgreSQL. The statement now fails with `40001` when it meets a version that its own snapshot lacks
under a key that did not qualify. Locking the qualified rows first would have been simpler, but two deletes would then
deadlock and `SKIP LOCKED` would lock too much. Reading the code for this found two more: a row that took over a key which
another had given up, and `MERGE`, which had no such condition and matched new rows with an old source.

## Views and their owners

PostgreSQL checks a view's tables against the view's owner, picks the owner's policies, and evaluates them with the caller
as `current_user`. None of the plain ways gives that:

| Way | Why not |
| --- | --- |
| `SET ROLE` on the client's connection | The login must be a member of the owner |
| Another connection, as the owner | It does not see the transaction's writes |
| A `SECURITY DEFINER` function that returns the rows | `current_user` in a policy is the owner |
| A hidden view for each table and owner | Its dependencies block the application's DDL |

A cursor does. Privileges and policies are settled when it is opened, which a function of the owner's does, and its rows
are computed when the caller fetches. The harder half is that the fetched rows hold more than the view shows. They could
come out through `EXPLAIN`, the settings that carry keys, an operator earlier on the `search_path`, or a function that
reads an open cursor. So the view is evaluated alone and the client's statement gets only its result.
`TestViewsAreReadAsTheirOwners` tries each of those.

## Memory

A fetch is one row, so its size is known only when it arrives. Reserving the whole 128 MiB for each statement would let
four run at once. So each fetch is given the room that it needed last time, and returns its true size but no more rows
than fit. One that did not fit is run again. That costs a second scan when a statement grows past 64 KiB and a quarter.

## ORDER BY with LIMIT

"The newest 20 orders with their invoices" has no filter, and an inner join may drop any of the 20. The router fetches
twice as many, asks the home whether the result is full, and if not tries again with eight times more. That needs no
foreign key to vouch for the join.

## What the tests found

- **The parser's printer changes meanings.** It prints `(a OR b) IS NULL` without the parentheses, and a cast to
  `pg_catalog.bpchar` as `char`, which is one character long. Every printed statement is parsed again and compared with its
  tree, so these showed up as refusals and not as wrong rows. Operands are now bracketed before printing.
- **Filters counted twice.** Fetched rows had met their filters, but the planner applied their selectivity again,
  expected one row and chose a nested loop: 13.8 s for 10,000 rows. With those filters taken out it is 0.08 s. The same
  join outside a transaction read 86 ms before and 127-193 ms after; the cause was not looked into.
- **A needless 40001.** For a table without a key, the first recheck blamed concurrency for rows that the fetch had rightly
  left out. Two of the first three random seeds hit it.
- **Planted faults.** The random test fails on its first seed when a filter is pushed to the nullable side of an outer
  join, or through a `LIMIT`. The race test finds an order without its payment when the cut is skipped.

## What a join by key costs

The aim was twice one PostgreSQL's time. The floor is three: the client's round trip, one to fetch and one to evaluate. Only an executor in the router could do without the last, and it would have to imitate PostgreSQL.

Over loopback the limit is CPU. With two clients on two busy cores, a join of two rows took 1.44 ms against 0.15, in one run: 345 µs of the router and 610 of the two stores, their upkeep included, against 83.
Each store runs a lock, a stamp of 93 µs, a fetch of 53 and a second pass of 39-53, and one evaluates in 28. [Looks](looks.md), [parties](cut.md#parties) and [tallies](tally.md) are the designs that were built. **The aim is missed.**

Inside a transaction, the query that locks the tables and looks for traces of unseen DDL took 330-355 µs in each store. Such a join now compares a stamp too. A failed lock would fail its transaction, so a stamp is kept for each role,
and only if that may read the whole tables. In three alternated runs, five joins cost the stores 3.6, 3.3 and 4.7 ms against 6.1, 6.7 and 8.9, and took 8.8, 7.8 and 13.5 ms against 12.1, 12.8 and 19.9.
The versions of the event triggers' rows would be a cheaper stamp, but would miss an `UPDATE` of `pg_attribute`.

## Still open

- A correlated subquery over fetched rows is quadratic.
- Grouped subqueries and joins of two tables in one store are not pushed to that store whole.
