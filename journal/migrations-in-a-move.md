# Migrations while a table has two copies

**Problem.** Routers run DDL in both stores of a move, and rows reach the follower only after their commit. So `ADD COLUMN; UPDATE; SET NOT NULL` in one
transaction failed on the follower's rows, and a volatile default or `USING` would have given them other values. All were refused. One of Medusa's 43
migrations was such, and left its upgrade half applied.

| Option | Result |
| --- | --- |
| Run the `UPDATE` in the follower too | It may read other groups, `random()` or a sequence, and the follower may lag. |
| Relay the transaction's own outbox entries before its DDL | The router would become a second writer of the copy, with the mover's rights and its rules for keyless and confined tables. It cures no lag. |
| Add the constraint to the follower unchecked | Works for a check or `NOT NULL`. A unique index or a new type cannot be had that way. |
| Decide from the statement's text to copy again | Django puts `USING` on every change of type, also where no row is rewritten. Most constraints pass on the copy as it is. |
| **Try it, and empty the copy only if its rows are in the way** | Chosen. PostgreSQL decides, and no list of statements does. |

The follower runs the statement under a savepoint. If a row fails it, or the `table_rewrite` event fires, the router rolls that back, gives the table
a new and empty file, and runs it again. That is in the client's transaction, so if the owner's rows fail too, the client gets that error and the copy is as it was.
The follower notes in that transaction that the table must be read again, which also stops a verification that begins between the two stores' commits.

DDL in a function that runs in the follower cannot be tried twice, and its handler could swallow an error that the owner's rows would not raise. There an event trigger
goes by the statement's words, and empties the copy beforehand.

The price is the way back: a reversal waits for that table's copy. A migration that fills a column has written every row, so the relay would have had as much to do.
One that corrects three rows of a huge table and then adds a check pays in full, unless it commits in between.

**A default that is only stable,** such as `now()`, rewrites no row, and used to have the table read again because each store evaluates it. Routers already give a transaction one time.
So they now compare the value that each store has recorded for the old rows, and have the table read again only if those differ.

## Many partitions and tables

`pg_stat_user_functions` found each of these at once. None was in the work itself. Single runs on three busy cores.

| | Before | After | Cause |
| --- | --- | --- | --- |
| `ADD COLUMN` on 300 moving partitions | 7.4-9.6 s | 1.6-1.9 s | Each partition's trigger function was made anew, though it prints only the key. And functions in SQL are planned at every call, so those on this path are now in PL/pgSQL. |
| Seeding | 125 s for 2,300 tables | 56 s for 4,200 | An event trigger searched `current_query()` for each `ALTER TABLE`, and that query is the whole schema: 80 s. Two queries grew with the square of the tables. |

**A thousand partitions.** Working out a layout took 1.6-2.5 ms for each partition in each store, and the rest of its capture over half as much again. One query now prints all that those read, in 0.1 ms, and
partitions that print alike share the first one's result. `ADD COLUMN` held the lock for 1.0, 1.5 and 1.6 s on four busy cores, where it took 4 s, and 0.5 s with no move. A routed writer waited 1.5, 2.1 and 2.0 s.
Partitions with no key still go one by one, since each needs a new trigger function.

## Real migrations

331 of Lemmy's migrations were run through a router, each in a transaction and beside one PostgreSQL, while all its tables moved and flipped back and forth. Medusa's were not tried.

| What stopped | Now |
| --- | --- |
| A trigger's `REFRESH ... CONCURRENTLY` beside DDL | [Fixed](bugs/routers-miss-a-view-that-joins-a-move.md) |
| `ALTER TYPE ... RENAME VALUE` | Allowed. Rows travel by their labels, so it locks the tables that have the type, as the renaming of a column does. |
| `REINDEX` after `ALTER TABLE`, which never ended | [Fixed](bugs/reindex-waits-for-its-own-transaction.md) |
| `CREATE SEQUENCE`, and then `CREATE TABLE AS` that draws from it, after the flip | Refused, since a sequence that no table owns is born in the first store |
| A flip, after `UPDATE ... FROM` a temporary table | Refused by `cleave check`, since that statement would be refused in another store |
| A flip, while an index calls an `IMMUTABLE` function that reads the clock | Refused, since the two stores' entries differ |
| A flip, after a function in a default began to draw from a new sequence of no group | Refused by `cleave check` |
