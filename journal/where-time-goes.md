# Where does a sale day's time go?

The main job at full size: 5,000 orders/s offered for 60 s on 768 pooled connections, beside 11,300 other transactions a second, from a cold start through three
moves, a reversal and the finishes. One virtual machine with 32 cores runs everything: two routers, four stores of three nodes, and the clients.

**Method.** The client logs each transaction's due time and each statement's time. An order belongs to the phase in which it was due. CPU is from `/proc` at each
phase's end, waits from `pg_stat_activity` five times a second, and a batch's stages from `cleave_hot_batch_seconds`.

## The limit

| | Least | How it was counted |
| --- | --- | --- |
| One order | 3 ms | Alone on one store with two standbys it takes 2 ms. Two-phase commit adds two replicated writes, of 0.49 ms each. |
| One order among 5,000 a second | 8 ms, and a p99 of about 20 | The hottest row is in three orders of ten, so orders must share a commit. One then waits half a batch and takes a whole one: 3 ms more. An amendment needs a row for 3 round trips and 2 replicated writes, and 30 a second come to the hottest. |
| Cores | 9 | The clients' 2.1, and the 1.3 ms an order that the batched day costs one store before the split, standbys included. Routers count as free. This is an estimate, and no bound. |

## At commit 1e0fde90

Three runs of one binary differed as the host's speed did. Two fell behind, and placed 4,442 and 4,712 a second with a p99 of 8.9 and 6.2 s. This is the third, which kept up
with a median of 53 ms and a p99 of 297: 7 and 15 times the limit, on 2.4 times the cores. Nothing failed in any.

| Phase | Seconds | Median, ms | 90% | 99% | Slowest | Share of the slowest 1% | Cores busy | Mean ms in `INSERT`, `UPDATE`, `COMMIT`, and for a connection |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 3.0 | 22 | 34 | 119 | 173 | 0% | 16 | 9, 6, 11, 0 |
| Move of orders | 4.9 | 29 | 43 | 58 | 86 | 0% | 18 | 11, 7, 12, 0 |
| Its flip | 1.9 | 38 | 108 | 236 | 443 | 0% | 20 | 18, 10, 18, 0 |
| Move of inventory | 4.6 | 77 | 217 | 357 | 483 | 22% | 23 | 27, 8, 49, 22 |
| Its flip | 1.9 | 111 | 221 | 301 | 377 | 4% | 23 | 27, 10, 60, 16 |
| Move of billing | 4.9 | 62 | 154 | 228 | 334 | 0% | 22 | 22, 7, 48, 7 |
| Its flip | 1.7 | 89 | 176 | 259 | 308 | 0% | 22 | 26, 8, 54, 4 |
| Reversal, and the flip again | 2.8 | 160-167 | 270 | 355-399 | 464 | 28% | 22 | 30, 19, 67, 55 |
| Finishes | 1.5 | 128 | 199 | 284 | 385 | 1% | 23 | 32, 10, 71, 22 |
| Split | 32.1 | 50 | 194 | 291 | 511 | 44% | 22 | 22, 7, 43, 12 |

Once split, the cores spent 56% of their time computing, 10% in other system calls, 3% in the network stack, 3% waiting for the disk, and **28% idle**. Primaries took
10.8 cores, routers 6.4, clients 2.1, the coordinator 1.8 and standbys 1.0. On average 9 backends ran, 18 were idle in a transaction, 1.6 waited for a standby and 1.6 for the log.

**The slow orders waited for others, in the hot rows' queue.** A batch took 7.3 ms to form, 1.9 to open and 2.9 to prepare, waited 8.7 for its rows, and then took 3.2 to decide and 1.8 to finish.
In the reversal it waited 21 ms for them. The evidence that this is the queue, and not CPU:

| Change | Result |
| --- | --- |
| No amendments, which are 1.2% of the transactions | 5,000/s held between two runs that fell behind. The p99 was 341 ms, and 70 once split. |
| Four routers and 2,000 connections | No better: 4,301/s, on 21 cores |
| 3,500/s | A p99 of 133 ms, and 93 once split |
| 2,500/s | 153 ms, and 68 once split. 69% of the slowest were in inventory's flip. |

A first guess from earlier runs on eight cores, that the day needs 28 cores, was wrong: batches grow with the load, so an order costs 6.5 ms of CPU at 2,500/s and 4.4 at 5,000.
So the coordination has to change first: how long an amendment keeps batches from their rows, then the flips, and only then the CPU.

## At commit 465cb184

This has [bounds for ids](bounds.md), [a shorter stay](stay.md), [fewer trips and cuts](day-costs.md) and [a gentler flip](after-a-flip.md). It ran on a slower machine, an AMD EPYC, where 4,000 a second are at the edge.
Three runs alternated with 1e0fde90. The new build placed 4,015, 3,953 and 3,982 a second, and the old 3,039, 3,547 and 3,006. The host withheld more from the old one: 20-162 s of the cores' time against 14-48.
This is the new build's calmest run, with a median of 504 ms and a p99 of 2,051. Nothing failed.

| Phase | Seconds | Median, ms | 90% | 99% | Slowest | Cores busy | Mean ms in `INSERT`, `UPDATE`, `COMMIT`, and for a connection | A batch's wait for its rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 3.0 | 48 | 155 | 511 | 769 | 15 | 32, 11, 32, 2 | 6 |
| Move of orders | 6.0 | 51 | 81 | 111 | 162 | 18 | 17, 10, 27, 0 | 6 |
| Its flip | 2.7 | 76 | 324 | 441 | 603 | 19 | 31, 12, 50, 20 | 8 |
| Move of inventory | 5.6 | 368 | 542 | 679 | 881 | 21 | 51, 16, 109, 185 | 31 |
| Its flip | 2.7 | 624 | 739 | 846 | 1,033 | 21 | 50, 21, 104, 392 | 31 |
| Move of billing, and its flip | 8.3 | 833-1,296 | 1,046-1,535 | 1,166-1,700 | 1,875 | 21 | 55, 14, 113, 611-935 | 27-32 |
| Reversal, flip and finishes | 7.0 | 1,612-1,935 | 1,728-2,066 | 1,818-2,178 | 2,427 | 21 | 51, 20, 115, 1,259-1,766 | 25-39 |
| Split, and catching up | 23.7 | 477 | 1,522 | 1,840 | 2,089 | 21 | 36, 12, 81, 602 | 21 |

Once split, the cores spent 43% of their time computing, 15% in other system calls, 7% in the network stack, 2% waiting for the disk, and **a third idle**.

**What stands in the way is still the queue.** The wait for the rows grows fivefold at the first flip, when an amendment becomes a commit in two stores, and the rate tips over with a third of the machine idle.
A batch's own steps also take two to three times what they do at a light load, so every hop under the row's lock is slow. In a trace of a router on a busy machine, a batch's answers woke some thirty sessions at once, just when a guest had the row. That a guest waits behind those is a guess.

Two things have not been tried: a guest's statements ahead of that crowd, and shorter pacing now that [it works](day-costs.md). With no amendments the older build held 5,000 a second.

A day in which half of the orders lock their stock is no better. At 300 a second, on a host that withheld 2-28% of the time, 486-1,605 orders failed, against 180-1,215 at 6b39bc26. The new build's runs had the worse host, so a loss is neither shown nor ruled out.

## At commit 5ef56f8b

This has [members' own tickets](own-tickets.md) and [a mover that rests](unfelt-splits.md), whose entries have the tables for the queue and for each phase of the split. On the EPYC, 2,500 a second had a p99 of 92, 140 and 80 ms,
against 1,460, 247 and 213 at 6b39bc26. The earlier builds had 87, 136 and 79 at 2,000, and 104, 323 and 140 at 2,500.

**Two things stand in the way now.** Up to about 3,500 a second it is the five flips, each of which waits for the open orders. Above that it is the kernel's run queues, in which each hop between processes takes 1.5 ms.

The processor time is spread thin. These are single runs of d156896f on 20 cores, at 3,000 orders/s after the split, with the traffic taken away in turn. Times are µs for an order.

| Traffic | All | Routers | Coordinator | Primaries | Standbys | Clients |
| --- | --- | --- | --- | --- | --- | --- |
| The whole day | 4,639 | 1,421 | 439 | 2,057 | 231 | 491 |
| No joins | 4,287 | 1,359 | 462 | 1,705 | 256 | 504 |
| Nor amendments and restocks | 3,842 | 1,283 | 463 | 1,418 | 176 | 501 |
| Orders alone | 3,459 | 1,061 | 457 | 1,357 | 201 | 383 |

By `pg_stat_statements`, the dearest statements of cleave's own are the probes for parents, with 0.56 cores, and the tickets' draws, with 0.35. The guess was that their PL/pgSQL is slow.
But sent back to back they take 71 and 93 µs, and in the day 280 and 330-415. So three quarters is the cost of waking a cold backend, which only fewer trips can save. To merge one pair of lanes would save about 1% of the whole, and none was merged.

That build also had a router's ballast grow with its threads, to 384 MB. It was taken out again: garbage grows with the ballast, so one client's script cost a router 336 MB, where a test allows 150.
In turn at 2,500 a second, the p99 was 184, 98 and 237 ms with it, and 108, 115 and 100 without. The host withheld more from the first, and their calm runs are alike.

On the Xeon of the first table, 5c4c5292 had a p99 of 66, 84 and 46 ms at 3,500 a second, where 1e0fde90 had 133. In one run each it had 142 at 4,250, and 146 at 5,000, which it kept up with at a median of 39. Nothing failed. These were not alternated with an older build.
