# How is a published table batched?

**Problem.** A table in a publication was never deferred, since a feed shows the order of statements and where each transaction ends. With all of a checkout's tables published,
a split placed 325 orders/s on eight cores, where it placed 1,836 with none. Most shops have a feed.

## Options

| Option | Verdict |
| --- | --- |
| Cut a batch into its transactions in the router, at markers | Not built. A reader resumes by a commit's position, and all of them would have one. Direct readers would see the merged form anyway. |
| One PL/pgSQL loop for a batch | Not built. By itself it costs a store 50-85 µs an order, against 115-170 for statements. But it needs a function for each mix of checkouts, and so DDL in a sale. |
| **A statement for each write, in the members' order, if the table's owner accepts merged transactions** | Chosen. `hot_rows.merge_in_feeds` says so. |

Tables that are not published are still copied and summed. Rows that follow each other into one table share an `INSERT`, also across members.
If a store has published updates, its published inserts go between them, and so in the serial step.

A transaction that leaves the batch must keep its order too. The router would run inserts ahead of updates, to hold the hot row for less time, and would send a holder's inserts with its commit.
It does neither for two published tables of one store.

## What still runs at once

| Statement | Why |
| --- | --- |
| An update of the transaction's own row | It is folded into the insert, and a feed must get both. |
| An update that fires a trigger, if its table or the trigger's is published | Triggers fire after all other writes, since each change of `session_replication_role` drops all plans. |
| An update with no replica identity, or under a row filter, a column list or partitions | PostgreSQL may refuse it, and that error must come at the statement. |
| Any, in a store with a slot of another plugin | No table's owner can speak for such a reader. |

## Figures

These are `blind-guarded` on four cores, with stores of one node in memory, all five tables published, and no reader. Other work took a varying part of those cores.

| Orders a second | Runs |
| --- | --- |
| Not listed, 24 clients | 252, 265, 270 |
| Listed, 256 clients, alternated with those. Logins took much of each run's 3 s. | 711, 808, 770 |
| Listed, just afterwards, for 8 s | 1,244, 1,527 |
| Then with no publication | 1,644 |
| Listed, on cores that were otherwise idle | 2,708 |

In the hot store the two updates and the insert take 79 µs an order, which would allow about 10,000 a second in the serial step. In the orders' store the inserts take 53.

`shop bench --feeds` carries real readers through a whole split. At 200 orders/s no order failed and no promise broke, also with `--kill inventory`. It counts the events, and does not compare them.
`merged-feed-gets-the-same-events.py` compares the bytes of each event with one PostgreSQL's. Each quirk of `test/checkouts` was also run once beside a merged publication.
