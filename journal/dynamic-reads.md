# How does a store refuse code that would see only its own sessions, locks or statistics?

Outside tests found five scripts of one kind. The router knew each use by a list of spellings, and text from a row has none.

## Sessions and counters

| Option | Outcome |
| --- | --- |
| A body for `pg_stat_get_activity` and `pg_lock_status` | Not built. The planner puts no body in place of a volatile or strict function that returns a set. |
| Views that refuse other sessions' rows or columns | Not built. A reaper goes by a row's absence, and `pid = pg_backend_pid()` reads every row's `pid` too. |
| The lock on the view, counted afterwards | Not built. It cannot tell an audit trigger from a reaper, and a commit drops it. |
| **A planner support function** | Chosen. It runs whenever a call is planned, inside views too, and dynamic SQL is planned each time. The call stack then has the true text. |

The helper returns at once on a direct connection, and for cleave's own code. A cached plan does not call it.
`cleave.is_router()`, which is planned on each call, took 290-454 µs with it and 292-373 µs without (three alternate runs, first decile of 600 calls, on a busy machine).

The store still judges a text, but by a list of what is allowed: each look at the views must be tied to `pid = pg_backend_pid()`. A new spelling is refused.
At first it dropped all parentheses and counted ties against looks. That took `NOT (... AND pid = pg_backend_pid())` for a tie, and refused an audit trigger for any `OR` after the view's name.
Now each subquery is judged by itself, a tie must be a whole operand of `AND`, and ties are followed by the views' names. A subquery that is tied only to an outer query's row is refused.
The router does the same with the parse tree of code that it sees, which lets `cleave check` warn. It once excused `state` and `datname` of all sessions,
and that [gave a wrong count](bugs/code-counts-one-stores-sessions.md).

## ANALYZE

The first guess was that it meets no guard, as an earlier entry says. In fact it evaluates a table's statistics expressions, and so the read guard, which let it pass as DDL. Now the guard refuses.
A statement that has also run DDL is still excused: a job that adds a partition and then analyses the parent would otherwise stop making partitions.
The router then asks which placeholders the transaction has analysed, by their lock and their last time, and has their owners do the same.
The guard cannot record that itself, since `ANALYZE` undoes settings and allows no deferred trigger.

## LOCK

It opens no table and plans nothing, so no guard can see it. Counting locks around all dynamic SQL was tried first. A read of `pg_locks` took 1.0-1.3 ms, and two would double the cost of a trigger that fills in a template.
So locks are counted when the text is out of sight, or some function has a `LOCK`. `ACCESS SHARE` counts only beside the word, because `LIKE` and other looks at a definition take it too. So do the two `ROW` modes once the transaction has run DDL.
A procedure that commits drops its locks before they are counted. To refuse it for the word would also refuse one that locks its own store's table.
`CREATE INDEX IF NOT EXISTS` can take a `SHARE` lock and leave no record of DDL, so that mode too counts only beside the word, once the transaction has run that command.
Counting is dearer than it seemed: on a busy machine, a call that fills in a template took 19-27 ms with it and 14-18 ms before.

## The columns of pg_class

A read guard on `pg_class` would see the text. It was not built: from reading `RelationReloadNailed`, a backend never lists that catalog's statistics objects again, so it would miss a new guard and fail on a dropped one.
The router searches strings and arguments instead, and [text from a row](bugs/query-from-a-row-gets-the-placeholders-statistics.md) stays open.
