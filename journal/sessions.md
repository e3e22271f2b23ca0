# Sessions and migrations after a split

The router was first built for statements. Migration tools and roles broke it in ways that statement tests did not show.
These choices were made on correctness, and none was timed.

## DDL that the router cannot see

Migrations wrap DDL in `DO` blocks to make it repeatable. Such a block ran in the first store alone. That was recorded
as stray DDL and blocked the next flip, but the client was told that it had worked.

| Option | Outcome |
| --- | --- |
| Refuse every statement whose functions contain DDL | Refuses a trigger for a branch that it never takes, and still misses dynamic SQL. |
| Run every such statement in every store | Repeats its writes. |
| Run it once, and replay the DDL that an event trigger saw | Not built. The trigger gets the text of a nested statement only from the error context. |
| Run it everywhere if it has nothing but DDL, and otherwise let the store refuse the DDL when it happens | Chosen. |

The store raises `assert_failure`, because such blocks often end in `WHEN OTHERS THEN NULL`, and that class is not caught
by it. Changes to roles fire no event trigger, so the router looks for the locks that they leave on the role catalogs.

## A pinned connection is not a temporary table

The router took DDL on an unknown relation for DDL on a temporary one whenever the session had a pinned connection.
Migration tools pin one by their advisory lock, so an index on a table made earlier in the same transaction would reach
one store. The session now keeps the names of its temporary relations.

## Passwords

The router logs in to a store with a key that depends on the salt, and each server picks its own. Rewriting
`PASSWORD 'x'` into a verifier would miss the same statement in a `DO` block, and would need SASLprep in the router.
Copying the verifiers that the transaction changed from the first store covers both.

## The token

`cleave.ddl` held the cluster's token while DDL ran, and DDL can run the application's code: a column default of
`current_setting(...)` stores it in a table. It now holds a hash that is good for one transaction. Two settings that any
role may change also print bind parameters, and are refused.

## Commits that the router does not send

The router sets `synchronous_commit` just before its own `COMMIT`. A procedure commits earlier than that, and a deferred
trigger runs later. Forbidding the setting would not bind a function that sets it. So after such a statement the router
makes one more replicated write on the same connection, which covers everything before it.

## What real clients found

psycopg, JDBC and node-postgres matched PostgreSQL at the first try. Django and ActiveRecord both stopped at a migration
that adds a foreign key between stores and fills the column in the same transaction, which was then refused.

TPC-C passed once, and on its second run lost two transactions to deadlocks in `cleave finish`. Removing a table's guard
took one lock and then a stronger one, while a new order that had run `SELECT ... FOR UPDATE` went on to its `UPDATE`.
PostgreSQL fails the later waiter of such a pair at once, whatever its `deadlock_timeout`. The lock is now taken in one step.

`pg_dump` 18 reads all sequences in one catalog query, so it dumped a shell's exhausted sequence without an error. Version
15 reads each by name, and was right. The query is now refused.

Two million nested comment openers kept a session busy for over two minutes, as PostgreSQL's scanner rereads the whole
run of operator characters at each one. The guard on depth did not count comments.

## Sizes and statistics

Applications estimate counts from `reltuples`, and the first store answered for an empty shell.

| Option | Outcome |
| --- | --- |
| Copy the numbers into the first store's `pg_class` | Covers functions and views, but no size, and is always a little old. |
| Send the query to the owner | Wrong for `\dt+`, which lists every store's tables. |
| Fetch the owners' numbers, and put a subquery over them in place of the relation or the call | Chosen. Stored code that asks is refused. |

The numbers first went in as constants. A statement that cancelled processes by their query text then cancelled itself,
because its own text now held theirs. They are parameters.

## Signals

`pg_cancel_backend` hit an idle connection in the first store while the statement ran elsewhere. Passing signals between
routers would need a channel, and a copy of PostgreSQL's rule on who may signal whom. Instead the idle connection runs
`pg_sleep` meanwhile, and the router passes on whatever wakes it.

## Idle parts

A store ended a transaction's part for idleness while the transaction worked in another. Setting the timeout to zero there
would show in `SHOW`. PostgreSQL starts that timer when it reports that it is ready, and stops it at any message. So the
router sends a lone Flush, which has no reply, and keeps the time itself.

## Still open

A role that connects straight to a store can set `cleave.catalog` as a router would. The stand-ins then trust it to check
its own foreign keys. It cannot write a table that the store does not own.
