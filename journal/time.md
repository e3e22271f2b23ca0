# One now() in every store

An order's `created_at` default and the `updated_at` trigger of its stock row differed by the time between two statements.
The router put the time into statements and their defaults, and could not reach function bodies. `now()` was also the
first query's time, because a store hears of `BEGIN` only with that query. PostgreSQL takes a transaction's time from its
own clock when a message arrives, and nothing in SQL can set it.

These options were judged on correctness and on what they would do to a live database. None was timed.

| Option | Outcome |
| --- | --- |
| A function `now()` ahead of `pg_catalog` on the `search_path` | Misses `CURRENT_TIMESTAMP`, which is syntax, and every stored expression, which holds the function's OID. |
| Replace `pg_catalog.now()` | Misses `CURRENT_TIMESTAMP` too, and edits PostgreSQL's own catalog. |
| An extension in C | Stores would no longer be stock PostgreSQL. |
| A last trigger that corrects any column equal to the store's time | Misses `now() + interval '1 day'` and every comparison. |
| Always take the time from the store that has the trigger | Cannot serve triggers in two stores, which is the usual case. |
| Rewrite stored code in every store | Takes `ACCESS EXCLUSIVE` on every live table that has such a default, and shows in each ORM's schema dump. |
| Rewrite it in every store but the first, and take the first store's time when its code needs it | Chosen. |

The other stores' schemas are copies that no client reads, and they are rewritten while still empty. That leaves one
store whose time cannot be set, so some time always suits the whole transaction: that store's.

## Foreseeing the need

The time is fixed by its first use, which may come before the statement that needs the first store's. Beginning every
transaction there would put that store back on everyone's path. So the router keeps a habit for each first statement:
32 transactions take the first store's time on a guess, and 4,096 more after each one that did need it. A transaction
that is caught out gets `40001`, and its next try is right. A schema with no such code makes no guesses.

## The setting is signed

A plain `cleave.now` would let any role backdate an audit trigger or pass `expires_at > now()` in a policy. The value
carries a hash of the token and the store's own `now()`, so it is good for one transaction. The hash is checked at each
call, and only while the setting is there. A subquery would check it once for a view's scan, but would hide the value
from the planner's estimates in all other transactions too.

## BEGIN

The router's clock for every transaction block would have been simplest. It would also make a transaction that stays in
one store disagree with that store's dynamic SQL. So the store's time stands if the first statement follows within 5 ms.
At first the router measured this when it ran the statement. On a loaded machine its own parsing took longer than that,
it skipped the guess, and a test got `40001`. It now times only its wait for the client.

## What it costs

A hot table in the first store whose trigger calls `now()` is no longer batched inside a transaction block, as a batch has
one time there. In any other store the batch sets each transaction's time ahead of its statement.
