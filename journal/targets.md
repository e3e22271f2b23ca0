# Which of the sale day's targets hold?

One does, the recovery after a failover, and half of another, row security. [Benchmarks](../docs/benchmarks.md) describes the loads.
All runs were on virtual AMD EPYCs with 32 cores, on five machines in turn. None is left out. A percentage in brackets is the share of the cores' time that the host withheld, where that passed 1%.

## Targets

| Load | Target | Measured | Roofline, and what limits it |
| --- | --- | --- | --- |
| The day on a pool, at a p99 of 100 ms | 5,000/s | 2,000 on a calm host, and 3,500 on a Xeon | 9 cores and a p99 of 20 ms at 5,000. [The flips, then the kernel's run queues](where-time-goes.md). |
| With each connection's own arrivals | 3,000 | 1,500 on a calm host. No more was tried. | [A connection's queue](sale-day.md#the-roofline) needs orders of 30 ms at 5,000. |
| With a round trip of 1 ms | 2,000 | No rate found: 125-147 ms at 500 | The median is 60 ms, and [a flip's floor](sale-day.md#the-roofline) 65. |
| Half of the orders lock, on 128 connections | 700 | No rate found: 108-128 ms at 250. About 400 get through. | A stay must average under 8 ms. [Each statement is a flight, and the commit two replicated writes](locking-checkouts.md#what-stands-in-the-way). |
| All seven habits | 2,000 | No rate found: 341 ms at 300, in one run. **750 fails thousands of orders.** | [About 1,200 with holders, and 1,750 with branches](habits.md#the-roofline). Why a day gets half of that was not traced. |
| Row security, over one store | 2 | **4.37**, in one run | [It is batched](policies.md). |
| Published tables, over one store | 2 | No ratio. Split, the sample shop kept a p99 of 100 ms at 2,500/s, in one run of 9 s. | **`shop bench --feeds --only unsplit` gave no result,** in 182 s and in 45 s. The second was still loading the shop, on idle cores. The feed was a wrong guess: that side had no process to install cleave's SQL, and starts now that it is given it. The ratio has not been measured since. |
| `locking-long`, `-returning` and `-mutex`, over one store | 0.45 each | 0.41 and 0.30; 0.23 and 0.29; 0.21 and 0.36 | About 0.6, for the same flights and writes. The last had 0.50-0.52 [with 8 and 24 clients](locking-checkouts.md#figures). |
| The p99 is back after a killed primary | 3 s | **0.14, 0.15 and 0.54 s** | That is the sample shop at 2,000/s, after a stall of 0.85-0.91 s. No order failed. |

Only the first line and one run of the habits were alternated with 6b39bc26.

## Each day

| Load; orders a second | Commit | p99, ms |
| --- | --- | --- |
| Pool; 2,000 | 19077eef | 78, 76, 18,351 (21%) |
| In turn with those | 6b39bc26 | 176, 166, 148 |
| Pool; 2,000 | 399a75cc | 324 (5%), 78, 151 (4%) |
| In turn with those | 6b39bc26 | 1,375 (7%), 201, 522 (5%) |
| Pool; 2,250 | 19077eef | 81, 82, 7,684 (21%) |
| Pool; 2,250 | f3e04cd9 | 141, 14,395 (27%), 7,963 (20%) |
| Pool; 150, in turn with those. No other rate was tried. | 0e4e7fc | 95, 27,142 (19%), 634 (3%) |
| One store; 400 | 6b39bc26 | 13, 14, 13 |
| One store; 500 | f3e04cd9 | 16, no result (19%), 30 (3%) |
| One store; 550 for 12 s, and 600 | 6b39bc26, f3e04cd9 | 121, and 453 |
| Own arrivals; 1,500 | f3e04cd9 | 72, 2,030 (27%), 302 (20%) |
| The same | 4f7a914c | 68, 538 (12%), 71 |
| Half lock; 250 | 399a75cc | 108, 115, 128 |
| A round trip of 1 ms; 500 | 399a75cc | 147, 130, 125 |

Nothing failed in those. In the run with no result, psql lost or could not get its connection to the store's first primary. A failover on the starved machine is a guess.
Beside 19077eef, f3e04cd9 and 0e4e7fc, a percentage is the mean of two or three consecutive runs.

With all seven habits at 750 a second, 399a75cc placed 588, 601 and 413 (8%) a second, and failed 6,550, 5,759 and 10,946 orders with `40001` or `40P01`. The split outlasted the load each time.
6b39bc26 placed 403 and failed 17,029, in one run. So it is no regression, but a cliff that remains.

**The host decides.** Wherever it withheld a fifth of the time, a day of 2,000 or more fell 8-18 s behind. So the rate has little slack.

## Each kind

At 399a75cc, as orders a second on one store, and split. The host withheld 3% during the first two rows.

| | |
| --- | --- |
| Blind | Basket 1,312, 4,773; guarded 1,216, 5,052; joins 1,310, 2,281; one flight 1,332, 4,198; an ORM's 1,098, 3,844; reads after 846, 3,530; savepoints 1,154, 4,764; settings 1,052, 3,040; two stores 827, 3,864 |
| Locking | Absolute 933, 266; long 528, 218; mutex 1,141, 236; read back 849, 249; returning 1,425, 327 |
| Locking, again | Long 762, 227; mutex 998, 363; returning 1,243, 359 |
| Habits | Bill number 1,399, 1,948; clock stamp 1,361, 3,349; natural keys 1,426, 5,357; order events 1,384, 2,254; row security 1,242, 5,422; row version 1,267, 3,036; stock ledger 1,196, 2,482; all 1,312, 1,353 |
| Across stores | Triggers 1,584, 686; a function 1,911, 2,090; one statement 3,137, and refused, since it writes several stores |

## The peak day and a large table

These are single runs at 4f7a914c.

| Run | Result |
| --- | --- |
| `shop peak --rate 10000` | P1 and P3-P7 held, through 174 s of steps. The slowest write was a migration, at 1.4 s. No order of the sale failed, and 299 other operations got `40001`. |
| `--rate 14000` (2%) | **P5 broke**: the sale's median was 4.5 s, and 25,625 orders found no connection. The others held. |
| `shop run --load peak=10000 --load migrate=0.2,conns=1 --conns 400 --duration 30s`, straight to one store | The sale's median was 6.2 s, and 43 orders found no connection. It had fewer connections than `shop peak` gives it, and no other number was tried. |
| 15 million rows with a serial key | cleave had the rows after 30 s and the indexes after 52, caught up at 59 and verified in 22. Logical replication caught up at 170. Writers had a p99 of 5.0 and 8.7 s, so **the aim of twice the quiet p99 is missed**. |

[Earlier runs](where-time-goes.md#at-commit-5ef56f8b) have the Xeon's figures. In turn with the ordinary transactions of 5c4c529, release 0.5.0 did these thousands a second:
reads 85-92, updates 15-21 and 18-19 while reversible, three statements 10-11, transfers 4.5-4.7, joins 15-17, and audits 7-8.

## At b31c8bd1

These are single runs on a calm host, after the last changes to code that spans stores.

| Run | Result |
| --- | --- |
| Triggers across stores; a function | 1,334 on one store and 589 split, or 0.44; 1,824 and 2,129, or 1.17 |
| A day of each at 100 a second | A p99 of 116 and 39 ms, and nothing failed |
| The pool's day at 2,000, twice | A p99 of **105** and 69 ms, and nothing failed |
