# What did a sale day spend its CPU and its hot row's time on, for nothing?

**Problem.** A day cost 4.4-5.7 ms of CPU for each order, of which the primaries had half, and at 5,000 orders/s its queue was at its edge ([where-time-goes](where-time-goes.md)).

**Method.** The day's mix after a split, on four cores of a shared machine, with stores of one node in memory. For CPU it ran at 500 orders/s with every pacing gap five times as long, which stands for 2,500.
`pg_stat_statements` gave each statement's calls and time. The host's speed drifts by a tenth, as the clients' column shows. Each row is one run of 8 s, and **none is from 32 cores**.

## CPU

| µs for an order | All | Orders' store | Hot store | Billing | First store | Routers | Coordinator | Clients |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5,824 | 1,160 | 1,290 | 574 | 383 | 1,401 | 554 | 439 |
| Lanes are kept, and no needless mark | 5,195 | 772 | 1,038 | 586 | 373 | 1,378 | 561 | 466 |
| And catalogs are read by index | 5,198 | 780 | 1,002 | 521 | 409 | 1,396 | 586 | 481 |

| Change | Cause | By itself |
| --- | --- | --- |
| A lane is kept while it is idle | It was dropped with the time of its last pipeline. So the gap between a crowd's trips held only while two overlapped. Most rehearsals went alone, and the rest waited in a lane that nobody could join. | Trips for an order fell from 3.7 to 1.0, and the two stores' CPU by a quarter. The median stayed at 71-74 ms. |
| `cleave.index_reads` uses indexes | Its plan scanned `pg_class`. | From 340-385 µs a call to 100-160, with about one call for an order. |
| A join's stamp has a query for each table | For a list of two, the planner scanned the catalogs. | From 353 µs to 78, with 0.2 calls for an order |
| No mark for a decider that the hot table cannot have | Product pages then carried a listing for ten minutes after each move. | Not timed. |

The last row of the first table cannot show its 300 µs, which are within the drift.

## Cuts

One backend of the hot store waited for a relation's lock for a fifth to a half of the time. That lock is the gate. An order page begins with a query for one of the newest orders, whose snapshot counts only if no
commit is decided and unfinished. In a sale that fails about every other time, and after three tries it asked for a cut. So did a list of the newest orders with their bills.
With a thousand such reads a second, cuts followed each other as fast as their rhythm allows. A busier machine makes them both likelier and longer.

Both now go on trying for as long as tries often succeed. The mean number of tries hardly changes, since only the unlucky go on. Where a store is never quiet, they stop after as few as before.

| At 600 orders/s with the real gaps, alternated, 6 s each | Before | After |
| --- | --- | --- |
| Cuts a second | 5.1, 8.3 | 0.6, under 0.3 |
| Share of the time with the gates closed, summed over two routers | 5%, 12% | 0.9%, 0.1% |
| Orders' median, ms | 56, 71 | 49, 54 |

**Not built:** to accept a snapshot that lacks only the last batches. Batches finish in order, but amendments do not, and one of those ends every 5 ms.

## Habits

With all seven, an order costs 16-17 ms, at 200 a second. Two of them take its inserts out of the batch: a trigger on the orders' table, and a default that calls the application's function.
Each order then has two [branches](branches.md), with a connection, a `PREPARE` and parents' probes of its own in each. Before the split it is a holder.
The contract lets only a hot row's own triggers fire at the commit, so the first cannot be deferred. Firing costs each batch all its plans, about 3 ms, since the session leaves the replica's role.

## What stands in the way

The routers and the coordinator have two fifths of the CPU, and their profiles are flat: a fifth is system calls, and no function of ours has 1% to itself. In the primaries no statement has more than 130 µs an order.
A trivial one takes 50 µs on a backend that has just woken, so what is left there is the number of trips: about five for an order, over all kinds.

## Wrong guesses

- That merging a store's lanes was the next 5%. The one lane that mattered did not pace at all.
- That the model was wrong when it showed no sharing.
