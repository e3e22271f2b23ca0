# How does a router stay within a number of bytes?

Thirty bulk inserts at once took 2 GB, and nothing bounded parameters, rows or prepared statements. [The manual](../docs/deploy.md#a-routers-memory) has the amounts that now do.

## The difficulty is the deadlock

A statement that has room may wait in a store for a lock, whose holder then sends a large statement.

| Option | Outcome |
| --- | --- |
| One budget, held until the statement ends | Deadlocks in that case, for a few inserts of 240 KiB. |
| Hold it only inside the parser | No deadlock, but some 90 callers parse a statement again and cannot fail, so no cancel can end their wait. Their trees also pile up between a parse and its print. It stays as the inner bound. |
| Give it back at each wait | Stores, pools, flips and hot rows each wait in their own way, and a wait that is missed is a deadlock. Not built. |
| **A turn that lapses when the parser is idle** | Chosen for parsing. If all who have turns are waiting, nothing is parsed, so their turns lapse. A lapse is only a hint: the inner bound still holds. |
| **Wait, and refuse only in what may be a deadlock** | Chosen for a message's own bytes, which cannot be given back. Only a session that holds something is refused. |
| Parse one row of each shape in a `VALUES` list | It would make bulk inserts cheap, but a rewrite needs every row. Not built. |

The first rule for that refusal was that the shares in the way are 10 s old. Of 40 transactions that each sent a bulk insert with `now()`, one got `53200` although the line was moving.
So a share does not age while its statement waits for the parser, and nobody is refused while old shares still come back.

The first form also let a few statements that waited for one lock, or one stalled sender, [hold up all others of their size](bugs/long-statement-waits-for-an-unrelated-lock.md). So a share that is a second old moves to an annex.
To let one waiter in above the budget would not do, since it may be the next to wait for that lock. Only a file in place of memory would remove the bound, and a mapped one cannot safely be unmapped while slices point into it.

Texts and parameters have separate rooms, since a driver's `Parse` keeps its share while its `Bind` waits. Each has three, by size, so that a short statement is never in line behind a long one.

Go's collector lets the heap double, which would double every figure. A fixed limit would have it run without pause in a router that has many clients. So its limit is 640 MiB, or a quarter above what is in use.

## The trial

One router on three busy cores, with its peak resident memory. The scripts' sizes are raised tenfold, by count and by length. The last four ran under a limit of 3 GiB (`RLIMIT_DATA`), and the others under a watch that would have killed it at 4.

| Load | MiB | Errors |
| --- | --- | --- |
| 400 inserts of 240 KiB, one after another | 286 | |
| 300 of them at once | 504 | |
| 10 of 1.9 million tokens at once | 891 | |
| 3 of that size whose `now()` must be rewritten | 1,363 | |
| 4 clients with parameters of 200 MB | 631 | |
| 4 with rows of 200 MB, and with 200 MB of short rows | 74 | |
| 4 with one `CopyData` of 200 MB | 105 | |
| 8 with 200 MB of notices | 309 | |
| 30 joins by lists of 50,000 values | 630 | |
| 30,000 prepared statements of 500 tokens | 409 | `53200` after 6,242. A read has since been charged less. |
| 40 transactions with 240 KiB and `now()` | 725 | |
| 8 joins that fetch 90 MB | 802 | |
| 100 orders that defer 15 MB | 299 | [It first ended the router.](bugs/deferred-writes-fill-the-router.md) |
| 22 clients with most of these at once | 1,260 | |

With the annex, the last row took 1,482 MiB, the 40 transactions 802, and the parameters 634, all under that limit.

A small statement beside them took at most 1.7 s, on cores that were saturated.

Still outside the budget: one notice or error of hundreds of megabytes, a long row that has an application's type in binary or that spanning code reads, and a feed's messages. One shape can keep 64 rewrites, and is charged for one.
