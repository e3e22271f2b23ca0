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

`blind-guarded` with 256 clients on four cores, stores of one node in memory, with all five tables published and no reader: 2,708 orders/s in one run of 4 s.
In the hot store the two updates and the insert take 79 µs an order, which would allow about 10,000 a second in the serial step. In the orders' store the inserts take 53.

`merged-feed-gets-the-same-events.py` compares the bytes of each event with one PostgreSQL's. Each quirk of `test/checkouts` was also run once beside a merged publication.
