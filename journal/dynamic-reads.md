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
A procedure that commits drops its locks before they are counted. To refuse it for the word would also refuse one that locks its own store's table, so it [goes by the names in sight](bugs/procedure-that-commits-locks-only-the-placeholder.md).
`CREATE INDEX IF NOT EXISTS` can take a `SHARE` lock and leave no record of DDL, so that mode too counts only beside the word, once the transaction has run that command.
Counting is dearer than it seemed: on a busy machine, a call that fills in a template took 19-27 ms with it and 14-18 ms before.

## The columns of pg_class

No function gives them, so the router searches strings and arguments. `pg_stats` was first taken for the same case, but that view calls `row_security_active`, which can have a support function.

## What no store can see

Two wrong answers are left, both with a text that no router sees: [a read of those columns](bugs/query-from-a-row-gets-the-placeholders-statistics.md), and a `LOCK` that is weak or that a commit drops.
`experiments/hidden-text/try.py` tries each candidate on a plain server. PostgreSQL 15 and 18 gave the same outcomes.

| Candidate | For | Outcome |
| --- | --- | --- |
| Ask afterwards which catalogs it has locked | columns | `reltuples` and `relkind` leave the same lock. To refuse it fails every dynamic look at the schema. |
| Ask afterwards for weak locks on placeholders | `LOCK` | `pg_get_viewdef`, and a `WITH` query that is never read, leave the same lock and have right answers. After a procedure's commit there is no lock and no count. |
| Count locks in a deferred trigger | `LOCK` | It fired at one of five commits. Nothing can arm it between them. |
| Another `relkind` for placeholders | `LOCK` | `f`, `m` and `c` each fail the `LOCK`, but a handler catches that. No key can refer to the table, and `pg_tables` loses it. |
| Hold the placeholders' locks meanwhile, and cancel who waits | `LOCK` | Other sessions' DDL and `pg_get_viewdef` wait too, as long as the procedure runs. |
| Revoke the columns | columns | A superuser is not bound. Every other role is refused its own store's tables too, in any query. |
| Copy the owner's figures into the placeholder's row | columns | A `GRANT` beside the copy failed with `XX000`, and `VACUUM` set the figure to 0. By reading, a copy also lags each autovacuum, so a function would get an older figure than its session has just been shown. |
| A read guard on `pg_class` | columns | A connection that had read that catalog before missed the guard. One that had seen it failed every query on `pg_class` once it was dropped, even after `DISCARD ALL`, so cleave could not be removed. A view passes it. |
| An empty child of `pg_class`, whose check is the guard | columns | It catches the plain query. A view, `SELECT *` and `ONLY` pass, since it sees only words. It adds a row to `pg_inherits`, and added 14-38% to a query of `information_schema` on a busy machine. |
| Wrap the output function of `text`, which `EXECUTE` calls | both | It sees every text before it runs. But a feed's stream ends with an error, `SET TRANSACTION` fails after `SHOW`, and 10,000 texts take 3.6-4.6 times as long to read. A view passes it. |
| Have `check` block the move, or refuse all such code | both | A right program and a wrong one differ only in a row, which can be written after the move. So it would stop every job that runs stored commands. A search of the rows [misses an encoded text](bugs/encoded-query-keeps-a-shared-xmin.md). |

One was not tried: to put a guard around each `EXECUTE` in the code itself. The first store's `pg_proc` is what clients and dumps read, so it would change their answers, and both scripts run there.
The child of `pg_class` would narrow the first bug and not close it. It was left for its risk to every query on the catalog.
