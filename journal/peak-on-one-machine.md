# What do the slowest statements of `shop peak` wait for?

The aim is 20,000 transactions a second on 32 cores, through nine moves, with a migration every 5 s and 110 audits a second. A point read's p99 should be 25 ms and an order's 150. **It is missed.**

**Method.** We played the loads of `shop peak`, and read CPU from `/proc`, `pg_stat_activity` five times a second, and the router's goroutines. Slow reads were grouped into episodes, each beside the step and the migration that it met.
Every figure is from one run.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Migrations | Nearly every episode began at one | [Plans outlast them](lasting-plans.md). |
| Backends parsed and planned | 3 of PostgreSQL's 10.5 cores at 11,000 a second. A store has some 700 statements, a connection kept 512, and each is planned six times. | It keeps 2,048. Shared point reads take the generic plan at once. Work goes to a connection that knows its table. A later profile, at 10,000 and with no overload, had 0.4 cores of planning where that one had 2.3. |
| Writers behind a gate took every connection | Up to 190 sessions waited for one | A connection that carries shared reads is kept from writers for 25 ms. |
| Gates closed in turn, for each router in turn | A cut's lock queues behind the commits that another has held, so aligned cuts never overlap in a busy store. | There a cut first takes its turn in each store, with the gates open, and then closes all at once. A coordinator takes those of `REPEATABLE READ`. A cut went from 4.8 ms to 3.1. |
| A cold start | 0.9 s at 14,000, with 250-400 reads waiting to be tried alone | A read shares pipelines from its first run, and a router opens connections as a crowd logs in. Not timed. |

The changes to connections were timed only together. On 20 cores, at 10,000 a second and once split, they left a p99 of 5 ms for reads and 33 for orders.

## A rate that holds

`shop peak --rate 10000 --moves 3 --audits 110` on 20 cores, with all of the above, took 61 s from cold and had six migrations. A point read's median was 1.5 ms and its p99 25.1, and an order's 19 and 131.
The slowest write was a migration, at 0.95 s. P1 and P3-P7 held. Nine audits of 6,756 got `40001`, and no order of the sale failed. Nine moves were not tried at that rate.

## At 20,000 on 32 cores

The machine was a virtual AMD EPYC. Latencies are in ms, and include the cold start. The later build has other work in it too.

| Run | Build | Point read's median, p99 | Order's | Cores in primaries; routers; idle |
| --- | --- | --- | --- | --- |
| One store, no migrations or audits, after the first 3 s | d156896f | 4, 10 | 28, 45 | 5.8; 5.5; 12.6 |
| Already split, 23 s | d156896f | 46, 1,300 | 7,980, 10,293 | 13.3; 6.6; 6.7 |
| Already split, 20 s | With all of the above | 11, 760 | 1,630, 3,313 | 11.4; 6.6; 7.5 |
| Through the moves | d156896f | 16, 1,858 | 175, 10,331 | 11.5; 5.4; 8.7 |
| Through the moves | With all of the above | 24, 816 | Over 10,000 | 12.9; 5.5; 7.5 |

Once split, the old build refused 2,582 reads and updates and never sent 5,339 orders, and the new one failed none. Through the moves, the old one's second flip was refused after 67 s. The new one had flipped six groups when we stopped it at 200 s.
It never sent 117,528 orders, and **P5 broke**, with a write of 2.2 s. No other promise did.

## What stands in the way

- **CPU.** Three quarters of the machine is busy, and each hop then takes milliseconds, so an order's dozen round trips exhaust its 188 connections. The primaries take twice what one store does behind routers. One PostgreSQL alone was not run.
- **A moving store.** While the first store has most groups and captures changes too, it takes 7-12 cores, and a cut lasts 33 ms.
- **The cold start**, at 6-7 s. By itself it has over 1% of the reads.
- **Joins and audits** were not made cheaper. A join by key is four pipelines and seven statements: a stamp, a fetch and a second pass in each store, and the final query, with a closing check besides.
  Sharing those pipelines among sessions, as point reads do, would spare the stamps and most wake-ups. It is not built.
