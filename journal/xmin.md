# What a client may do with xmin

**Problem.** Two things differ from one PostgreSQL, and gave no error. The rows of a batch share an `xmin`, so whoever groups rows by it merges transactions.
Outside the first store, `xmin` comes from another counter than the id that clients are given. Meanwhile the common use, a row's version as in Entity Framework, is right in both cases.

| Option | Result |
| --- | --- |
| A savepoint for each member of a batch | 14-16% fewer orders, and a member's updated rows still get another `xmin` than its inserted ones. |
| Nested savepoints, released under the hot row's lock | Exact in a simulation of 6,400 orders, but it holds the lock 2.5-3 times longer, and overflows past 64 members. |
| Translate `xmin` to the first store's id | Needs a record of every such transaction, for as long as its rows live. Not built. |
| Refuse `xmin` on moved and batched tables unless declared | The plainest. It stops every application that uses a row's version, at the upgrade. |
| Refuse by the statement's form, such as `GROUP BY xmin` | A client can group a list by itself. |
| Let only a read of several rows claim a table | Built first. Two rows of a batch could still be read one by one, and compared. |
| **The first use of a table claims it, and its rival is not allowed** | Chosen. |

An application that reads versions claims its tables long before a sale, so it keeps working, unbatched, and `row_versions` gives it the batches back. A claim never changes,
so a router asks once for each table and store, and no checkout pays for it. Claims belong to a store, since a flip gives every row a new `xmin` anyway.

Within one transaction the claims are not enough, because it may never commit. Once its client has the id, `xmin` passes through `cleave.other_xmin`, which refuses its own rows.
That replaced a search of each statement's text and parameters for the id.

**Wrong guess.** A table was first claimed before its statement was known to be deferrable. One whose default stores the transaction's id was then refused its `xmin`, though it can never be batched.

An id can also reach a client through a column. A moved table that has such a column gives no `xmin`. If its triggers store ids elsewhere, as an audit's do, it is the read of that other table that
claims it, so that optimistic locking goes on beside an audit which nobody reads through a router.

Tables that a release before 0.4.0 batched have no claim (N18), and none can be worked out. A batch stored its rows by `COPY` in one transaction, so its pages are those that a client's own `COPY` leaves,
and its decisions were dropped a minute later. Two stores with the same bytes could thus need different answers. All that is left is to refuse `xmin` of every table in every upgraded store, which would stop
each application that uses a row's version. PostgreSQL's own upgrades by a dump or by logical replication also leave old rows with a shared `xmin`, as a flip does.

## Savepoints of the router's

A row that is [written under one](bugs/writes-under-the-routers-savepoints-had-another-xmin.md) has not its transaction's id, so that write claims its table too. This refused programs that 0.5.0 had answered rightly:
any that use `xmin` only as a row's version, and any with computed SQL, if such a write came before their first read in that store. A flip began that race anew.

No test of the reader can narrow it, since a client can compare two rows by itself. So fewer writes take a savepoint, and a reader's claim [follows its table](bugs/savepoint-of-the-routers-costs-a-table-its-xmin.md).

| Write | It still claims if | Without the savepoint |
| --- | --- | --- |
| Pipelined parents | Its transaction has already written their store, as a long pipeline's first part has | Each statement takes its own round trips. |
| A change of a key that another store refers to, or such a parent's deletion that updates rows | Its transaction has already used that store | It can deadlock with a new child's writer. |
| One that reads a moving table, or meets a flip that has backed off | The same | A flip can fail it with `40001`. |
| One across stores under a policy | Its transaction has already used one of them | A change of the policy's tables fails it. |
| A hot row's holder's | It runs ahead of its barrier | It holds the row through the barrier. |

The last column is what a table gets whose `xmin` has been read. To give it to all would have cost every application for the sake of a few.

## A name that dynamic SQL reads or computes

Dynamic SQL is judged by its strings, alone and put together, and by the statement's values. A name that came from a row or from `reverse` was missed,
and gave [a wrong answer](../test/finds/hot/computed-name-shows-a-shared-xmin.py). Only the store's parser ever sees the name, and none of these ways has it refuse or tell:

| Way | Why not |
| --- | --- |
| Rename the column in `pg_attribute` | The parser knows system columns by a built-in list. |
| Delete its row there, for a batched table | The parser then refuses it, with `42703`. But a handler can catch that, and in a subquery the name silently means the outer table's `xmin`, which is a new wrong answer. It also stops direct clients, and cleave's own batches, key checks, optimistic reads and proofs, which all read `xmin`. No session can have such a row to itself without writing it. |
| Revoke the column | Privileges on columns only add to those on the table, and bind no superuser. |
| Have `debug_print_rewritten` send each dynamic statement's tree to the router | It tells exactly. But every `EXECUTE` of every application pays with kilobytes of text. Either the server's log gets them too, or it loses its errors. And a function with `SET client_min_messages`, which is common, turns it off unseen. |
| Count the parser's look at `pg_attribute` | That is cached, so it shows once in a connection's life, and cleave's own queries make it too. |
| Wrap the output function and the operators of type `xid` | They do not know whose `xmin` a value is, so they would stop monitoring queries and declared row versions. |
| Refuse dynamic SQL that has scanned a batched table, or batch nothing once such code exists | Stored reports and partition managers are ordinary, and a computed `xmin` is not. |
| A read guard on a batched table, which searches `PG_CONTEXT` for the name | Not built. Every plan of a checkout would pay for it, and it misses a view that dynamic SQL has made. |
| Give each member its own `xmin` | The first two options above. |

A hook in the parser would do, but that takes a module in C in every store.

**Chosen: two inexact tests together.** The router traces each dynamic text back through variables, queries and calls (`analyze/computed.go`). It is *in sight* if its words come only from constants,
the client's values, numbers, dates and the catalog's names. A quoted value, and a quoted name where only a table can stand, may come from anywhere. Any other text is *computed*, and so is one that names a function or view which reads `xmin`.
Only around such a statement does the store count its scans, in the same pipeline, and each table that it has scanned is claimed as if its `xmin` had been read.

So reports and partition managers whose columns are in sight pay nothing. One that reads a column's name from a table of settings claims its table before any sale, and goes on working. `row_versions` then gives the batches back.
A `DO` block is checked and claims nothing, or one maintenance script would end all batching for good.

The check follows the statement. So a procedure that commits is also held, beforehand, to the tables that its strings name, and is refused only after its commits for any other. The text of an error is not checked.

An outside reading then found [seven ways past that check](../test/finds/hot/computed-xmin-escapes-the-scan-check.py). [Six are closed](bugs/computed-xmin-escapes-the-scan-check.md).
