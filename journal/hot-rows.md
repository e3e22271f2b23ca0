# Hot rows: from one two-phase commit an order to one a batch

## Problem

In a flash sale a third of all orders want the same stock row, and it stays locked across the client's round trips and
then a two-phase commit. The baseline placed 228 orders/s at a p99 of 100 ms. A prototype without a router had reached
4,200/s by deferring the hot store's statements into batches, so that was built first.

## Options

One machine of 32 cores, four stores of three PostgreSQL 15 nodes, two routers, a statement at a time, every answer
checked. `bin/shop bench --only split --trial 2s`, three runs each on an otherwise idle machine, alternated in pairs.

| Design | Commit | Orders/s at p99 <= 100 ms |
| --- | --- | --- |
| Plain two-phase commit | `baseline` | 228, 225, 228 |
| The hot store's part in a batch; each order prepares its other stores | 2622919 | 827, 1,116, 577 |
| The same, with `--conns 512` | 646ad78 | 1,220, 678, 2,169 |
| **The whole transaction in a batch**, with `--conns 512` | 7f4c091 | 2,167, 2,600, 2,786 |

The current figure, with like inserts merged, is in [the benchmarks](../docs/benchmarks.md). The second row is low partly
because the search then tried too few connections. It now tries more, for the unsplit store too. The losing design is
still the path of any transaction that has written elsewhere before its hot update.

## What was wrong with batching only the hot store

We expected the batch to be the bottleneck, and had a plan to merge updates of one row. It was not: a batch of 26 orders
took 8 ms. The machine was out of CPU. Microseconds of CPU an order, user plus system, from `/proc`, at 3,000 and 4,000
orders/s on a shared machine (the second on 16 of its cores):

| | Hot store's part | Whole transaction |
| --- | --- | --- |
| Routers | 1,781 | 724 |
| Orders store: the clients' backends | 1,250 | 157 |
| Billing store: the clients' backends | 745 | 54 |
| `COMMIT PREPARED` and barriers in those two | 869 | 99 |
| Inventory store: probes and batches | 436 | 215 |
| WAL senders, receivers and replay | 763 | 336 |
| The load generator | 590 | 446 |
| All processes | 7,382 | 2,954 |

The profile was flat. What costs is waking a backend with cold caches: about 400 µs a flight in the orders store, against
50-80 µs for one more statement in a batch. No tuning of statements could change that; only
fewer flights could. So:

- The inserts of every store are deferred, and a batch is one cross-store transaction.
- `RETURNING id` is answered from the column's own sequence. The draw is made durable before it is used, because a
  deferred transaction survives a failover that would otherwise hand the same id out again.
- Probes and draws of many sessions share one flight.
- A batch runs as a router's session without a client, so foreign keys, marks, barriers and recovery needed no new code.

The price is that more inserts report their own errors at `COMMIT`. One that has done so runs at once for a while.

## Options that were dropped without being built

- **Caching a probe's answer.** By our estimate it would have saved 6% of the CPU. But an update could then say "1 row"
  after an acknowledged write had emptied the stock. The commit would catch it; a client that rolled back would not.
- **Routers batching by themselves.** Each router's batch holds the row for a replicated commit, so the cycle grows with
  the number of routers. It remains as the fallback while no coordinator answers.
- **Releasing the row before the commit is replicated.** A reader could see an order that a failover takes back.

## What failed on the way

- Answering "0 rows" looked safe without a later check. It is not, if an earlier deferred update serves as a mutex, so
  that answer is checked in the batch too.
- Two deferred updates of one row, named by different keys or spellings, both answered "1 row". A review
  found it. A second update of a table is now deferred only under the same key with canonical values.
- During the first moments of a sale, before the table counted as hot, the orders store decided some commits. That marked
  the stock as crossed, and every probe paid for a barrier for ten minutes. The store with the counter now always decides.
- A checkout waited for a barrier so that its order lines would find their own order. Such an insert now runs ahead,
  under a savepoint.
- A probe on a side connection queued behind `ALTER TABLE`, which waited for the prober's own transaction. Nobody could
  see the cycle. Side flights now give up on a lock quickly.
- A parent deleted between an order's statement and its batch failed the batch without naming the order, and the batch
  halved itself to find it: 328 repeats for 353 commits under 20 racing deletes a second. The check now names the key.
  With 10 a second there were still 63 for 160, most of them lock waits on an overloaded machine.

## What came next

The batch's two stages were each serial: about 160 µs an order in the orders store, and 200 µs in the decider.
[Batches](batches.md) goes on from there, and [lockers](lockers.md) covers clients that lock the hot row themselves.
