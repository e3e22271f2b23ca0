# Which round trips does a transaction make that its client did not?

Most real checkouts lock their stock row and then run five to twenty-five statements. They got 0.2-0.3 of one PostgreSQL's rate. Whoever wants the row waits for
each of its holder's round trips, so the stores' logs were merged by time, under a delay of 1 or 4 ms, and the trips between two holders counted.

## The roofline

R is a round trip, and the wait for the standbys counts as one. The *long* checkout locks two rows, and then sends nine statements to four stores. The *mutex* updates two, reads
a third table twice, and inserts into two stores.

| While the row is held, in R | Long, before | Long, now | Mutex, before | Mutex, now |
| --- | --- | --- | --- | --- |
| The client's own trips; the mutex's updates are deferred | 10 | 10 | 4 | 4 |
| Its statements' trips to the stores, and the lock's answer | 8.5 | 8.5 | 3.5 | 3.5 |
| Prepare, then decide | 3.5 | 3.5 | 3.5 | 3.5 |
| Handing the row on through the queue | 2 | 0 | 2 | 0 |
| Two barriers, for a read and an update of its own order | 3.5 | 0 | | |
| Reading a sequence's ceiling, before an answer that may show an id | 2 | 0 | 1 | 0 |
| A replicated write when that ceiling is new | 0.5 | 0.5 | 0.3 | 0 |
| An earlier insert that was still deferred, and its key's probe | | | 2 | 0 |
| Asking the store that was only read whether it had written | 1 | 0 | | |
| **All** | **31** | **22.5** | **16.3** | **11** |
| One PostgreSQL | 11 | 11 | 7 | 7 |
| Best ratio, split | 0.35 | 0.49 | 0.43 | 0.64 |
| Best ratio through a router before a split, which prepares nothing | | 0.55 | | 0.78 |

A router doubles each statement's trip. So while a store answers each statement, the long checkout cannot pass 0.5, or reach 0.7 before a split, even if all work took no time.

## Figures

Orders/s over those of one unsplit store, each at its best number of clients, from stock pgbench over 300 products. Two clusters ran at a time, each on 16 cores of one machine, and shared its disk.
The first column is from earlier single runs on all 32 cores.

| | Before | Now, three runs | With R = 1 ms | Before a split, one run; with R = 1 ms |
| --- | --- | --- | --- | --- |
| Long | 0.28 | 0.31, 0.33, 0.33 | 0.41, 0.39, 0.42 | 0.56; 0.45 |
| Mutex | 0.37 | 0.50, 0.53, 0.59 | 0.51, 0.49, 0.48 | 0.57; 0.62 |

**The long checkout misses its aim of 0.5, the mutex is at that line with a delay, and both miss 0.7 before a split.** With no delay the limit is work and wake-ups. For one client on busy cores,
a statement took 0.15-0.4 ms direct and 0.45-1.05 ms through a router. Of that, the router's further queries are 5-8 µs each, the time 48 µs and a ceiling 85 µs.

| TPC-C by `experiments/tpcc/run.sh`, tpmC in single runs of 8 s | Direct | Through a router | Split |
| --- | --- | --- | --- |
| ba62834 | 49,960 | 27,540 | 15,448 |
| Now | 51,943 | 22,030 | 17,414 |

Those runs were stopped before their check of the data ended. It passed with one warehouse, where at R = 2 ms the split had 0.55 of the direct rate, which is a proxy's floor.

**The fall through a router is real, and comes from [loans](loans.md).** With one warehouse on four cores, runs with loans gave 6,100-8,200 tpmC, those without mostly 9,600-12,200, and ba62834 8,700-12,100.
A payment borrows its customer's cold row too, which marks that table, so all its writers ask the queue. Refusing that one loan still left it 4-24% slower, and one payment then got `40001`. So that was not kept.

## Each change

Times are a statement's mean under contention, by `pgbench -r`, with R = 4.4 ms. Two trips make 9.2 ms.

| Change | Gain | Cost |
| --- | --- | --- |
| The ceilings are read at the end of the insert's flight. | 1 R for each `INSERT ... RETURNING`, which now takes 10.6 ms | 85 µs of the backend's CPU, no longer shared between sessions |
| The schema check after a read also says whether the store has given an id. The answer counts only if nothing has been sent since. | 1 R at the commit, also of a block that only reads | None |
| A write or lock by unique key gets a condition on its row's `xmax`. If it finds no row, it has done nothing, and runs again behind the barrier. | 1-3 R; 9.8 ms | 1 R more for a row that is busy or missing, until 16 in a row end the tries for 10 s |
| A quick read carries the barrier's listing, and the deciders are asked afterwards. | 1 R, unless a listed transaction is committed; 13.2 ms | Then it runs twice. So a shape must have been seen to take under 25 ms, and backs off. |
| That listing is empty for the children of the transaction's own new row. | 13.2 to 9.6 ms | A mark, made by any participant that may have had `session_replication_role` set, turns it off in that store. |
| A basket may wait in the store for one of its rows. | 2 R | Its other rows are idle meanwhile. With only one such row, waits form no cycle. |
| A holder runs its earlier inserts, and keeps their draws, before it asks for the row. | 3.3 R; the mutex went from 38 to 45-55 orders/s | None |
| A holder's writes start the commit's barriers. | Up to 1 R, which was lost in the spread | A few wasted listings |

For the write by key, three other designs lost on paper. With no condition, a check fails on the row's old version. A savepoint gives each update a subtransaction, and a multixact after
`FOR UPDATE`. A `SELECT ... FOR NO KEY UPDATE` ahead of it takes the row before the fence, and shows in errors and in `pg_stat_activity`. The condition needed a stricter
`cleave.has_ended`: a probe comes before the statement's snapshot, and a condition after it.

## Less work under the lock

Besides [what every statement gained](statement-costs.md), three later changes shorten the hold.

| Change | Gain | Cost |
| --- | --- | --- |
| A read goes in the flight of the deferred updates that it needs. | 1 R of the mutex's 11, so its best ratio is 0.70. With R = 4 ms it went from 40-46 orders/s to 51-55. | A read that proves to have needed a barrier runs twice. |
| Deferred updates check each table once, by a digest that is made when the check is planned. | 1.2-2 ms of the backend to 0.5 | None |
| A store is told the transaction's time ahead of the lock. | 0.2 ms | None |

With eight clients on three saturated cores, in two alternated runs, the long checkout went from 95-101 orders/s at 43e2907 to 134, and the mutex from 85-112 to 124-138.
The router's CPU for a long one fell from 5.0-5.1 ms to 3.5-3.6, and the backends' from 9.0-9.9 to 7.0-7.2. What is left is flat: no query takes over 8% of the stores' time.

| Orders/s | One PostgreSQL | Split, at 43e2907 | Split, now | Ratio | Before a split | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Long: 24 clients, 32 cores, no delay, alternated runs of 2 s | 700, 617, 659 | 233, 211, 179 | 214, 222, 194 | 0.32 | | |
| Mutex, the same | 927, 868, 976 | 291, 295, 226 | 375, 346, 300 | 0.37 | | |
| Long: 12 clients, three cores, R = 4 ms, runs of 6 s | 57, 64 | | 23, 30, 26 | 0.44 | 27, 32 | 0.49 |
| Mutex, the same | 84, 105 | | 53, 55, 51 | 0.56 | 70, 66 | 0.72 |

**With idle cores the mutex has gained a quarter, and the long checkout nothing.** The builds also differ in the queue and the barrier. The long one waits for cores to wake. A router that spins for up to 2 ms on the sockets of a holder with four rivals
gave it 223-287 orders/s against 186-242, for a quarter more of the router's CPU. That was measured only with cores to spare, and is kept as `experiments/reads/stay-awake.patch`, on e7432db.

Before a split, at R = 3 ms on three cores with one node, single runs of 3-4 s gave these ratios: the mutex 0.80, `RETURNING` 0.83, `FOR UPDATE` 0.76, reading back 0.85 and **the long checkout 0.59**.
The routers had 16 clients and the store alone 12, which flatters them, as the long one's roofline of 0.55 shows.

## Two applications

Each ran on three shared cores, with one node to a store, in runs that alternated between the two versions. Both versions' data then passed their checks: TPC-C's conditions, and for Vendure a payment and three units for each acknowledged order.

| | Direct | Through a router | Split |
| --- | --- | --- | --- |
| TPC-C with one warehouse and four clients, tpmC in 4 s, at ba62834 | | 8,276, 8,310, 9,740 | 4,523, 4,991, 5,551 |
| The same at f627687 | 20,232, 24,199, 28,469 | 7,586, 9,506, 9,695 | 4,983, 6,539, 6,998 |
| Vendure with four shoppers, a checkout's median in s over 16-28 orders, at ba62834 | | 1.41 | 1.65, 2.26 |
| The same at f627687 | 1.15 | 1.57 | 1.98, 2.20 |

**Only split TPC-C shows a gain**, of 10-40% in each pair. Vendure is bound by Node on those cores. A quarter of its stores' time goes into `cleave.hold_tables` and `cleave.has_traces`, which its joins call 140 times for a checkout.

## Not built

| Step | Would save | Why not |
| --- | --- | --- |
| Acknowledge at the decision | 2 R of latency, and nothing under the lock | Direct clients and sessions with `cleave.barrier = off` pass no barrier, so they could miss an acknowledged write (P3, P4). |
| Prepare all at once, and take that for the decision | 1 R: 0.51 and 0.70 at best | The row is free only at `COMMIT PREPARED`, which must then skip the standbys. A new primary could serve nobody until it had asked the other stores, so one store's outage would stop another's failover. |
| A key's probe beside its insert | 1 R for each parent that the transaction has not written; none under these locks | The probe must follow the key's lock. Each way to remove a parent would have to count itself in the child's store. |
| A lone write in one flight, of two statements | 1 R of 4 | Every write sent to a dead primary would be in doubt, where now it runs again. Marks and the schema can change while it waits for a lock. [It was once so](commit-step.md). |
| The same in two flights, with `Flush` and `Sync` for `BEGIN` and `COMMIT` | 15 µs of the store's time | Only `COMMIT`'s tag tells a cancel that came too late from one that did not. So a lone write is still six statements. |
| No schema check after a read in a block | 8 µs | Its answer would reach the client [before a migration is noticed](overtaken-statements.md). |
| A holder's early inserts run at once, with no rehearsal | 12% of the stores' time, and nothing under the lock | Deferring them is what lets a crowd wait with no connection. It would take the pools from the orders for other rows. |
| A holder that is far back in line leaves its other rows to others | 4%, in a simulation of the line | Holders would no longer be served in order of arrival. |

## Wrong guesses

- That the next holder was already waiting in the store. That held only for a transaction of one row.
- That the read of its own order's lines needed no listing any more. The join compiler had made the `count(*)` a scan of a made-up table, every answer was right, and only the trace showed it. A test now checks that it does not wait.
- That the read went behind the updates once its test passed. The shop's stock table has a trigger and a key to another store, which ruled it out, and only the stores' logs showed that. No test counts that round trip.
- That an update which counts no row has done nothing. A `BEFORE` trigger can write and then skip its row, so such tables wait for the barrier.
