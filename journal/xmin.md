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

**What is left.** Dynamic SQL is judged by its strings, alone and put together, and by the statement's values. A name that it reads from a table or computes is missed.
PostgreSQL cannot be made to tell: the parser knows system columns by a built-in list, so a rename in `pg_attribute` does nothing; privileges on columns only add to those on the table;
and `debug_print_parse` would copy each dynamic statement to the server's log. To refuse all dynamic SQL on a batched table would stop ordinary applications.
Tables that an earlier release batched have no claim, and nothing in their rows shows it.
