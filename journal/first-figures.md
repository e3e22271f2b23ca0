# The figures and targets of 0.1.0

These runs measured the first design for [hot rows](hot-rows.md), with the shop's `--plain` schema, in a steady state after the split.
[That hid what a sale meets during one](whole-run.md). [Benchmarks](../docs/benchmarks.md) has the present figures.

Each store is three nodes of PostgreSQL 15, with quorum commit, fsync and default settings. Arrivals are open loop and every
answer is checked. [The baseline](baseline.md), 0e4e7fc, has plain two-phase commit. The point reads in the benchmarks were measured at f5b74a7.

## Separate machines

    shop bench --config cluster.yaml --plain --only split --from 1250 --conns 1024

Eighteen AMD EPYC virtual machines with 90 cores: four primaries, three routers, a coordinator and the load generator with 8
cores each, and eight standbys and a second coordinator with 2. Traffic went through tunnels on shared hosts. A round trip took
about 2 ms, and for minutes at a time twice that. Clients used TLS to the unsplit store, and none to the routers.

### Flash sale

The highest rate that kept a p99 of 100 ms for 9 s, each run on a new cluster.

| Orders/s | Runs | Median |
| --- | --- | --- |
| **Split**, a statement at a time, at ecb0d1a | 5,979, 5,964, 5,978 | **5,978** |
| The same at earlier commits of that hour, on a busier network | 575, 982, 2,975 | |
| Split, the order in one flight with `RETURNING`, ten minutes later, when a replicated commit took half as long again | 496, 4,026, 2,249 | 2,249 |
| Unsplit, a statement at a time, clients straight to the store | 96, 212, 155, 180 | 168 |
| Unsplit, in one flight with the hot rows last | 1,281, 1,205, 1,131, 755 | 1,168 |
| The baseline, 0e4e7fc | No rate: its p99 was 138 and 142 ms at 10 orders/s | |

That is 36 times the unsplit store on the same statements, and 5 times its best form. The three runs agree so closely because
the search tries the same rates in each.

**The network sets this figure.** An order makes up to 15 round trips before its commit, so its p50 is 45 ms at any light
load. In short trials at 10,000 orders/s the cluster kept up, at a p99 of 134-366 ms. The run that gave 575 had passed 3,250
when the network slowed. That run and the next also had no warming trial, so a failure on cold connections capped their search.

Routers that have not seen a kind of checkout, or have idle pools, take up to 3 s to recover from a sudden step to several
thousand orders a second, and may fail some orders meanwhile.

### Other loads

    shop run RECORD --dsn ... --load NAME=RATE,conns=N

These are runs of 4-50 s at commits from 6089562 to ecb0d1a. A rate under *most* is what got done when more was offered.

| Load | Split | Unsplit |
| --- | --- | --- |
| One product takes every order, 6,000 a second | All placed; p99 78, 122 and 236 ms | At most 86-120 a second |
| Checkout with no hot rows, most a second | 9,858, 10,391, 10,656 | 4,916, 4,923, 5,290 |
| `SELECT ... FOR UPDATE`, most a second | 54, 56, 65 | 213, 246, 250 |
| `RETURNING` a statement at a time, most a second | 75, 80, 88 | 313, 314, 325 |
| 20 such lockers a second beside 3,000 other orders | p50 61-96 ms and p99 375-545 ms; for other products, 58-82 and 171-287 ms | |
| 5,000 orders/s while inventory is copied, then flipped and reversed six times (one run) | No error. Stalls of 122-153 ms. The p99 of a second with a flip was 246-381 ms. | |
| 5,000 orders/s while the hottest products sell out (one run) | 79,762 placed, 70,413 sold out, 11 retryable aborts | |
| 36,000 one-flight orders/s, where about 12,000 fit (two runs) | 11,308 and 11,518 placed. Point reads' p99 rose from 7 ms to 22-32 ms. | |

In the overload the routers refused 7,000-8,000 orders a second with `40001`. The rest of the excess never left the load
generator, whose 4,096 connections were all busy. With 28,000 orders/s sent a statement at a time, 11,797 were placed, the routers
refused none, and point reads' p99 reached 372 ms.

## One machine

    bin/shop bench --plain --only unsplit --trial 2s --from 800
    bin/shop bench --plain --only split --trial 2s --from 2000 --conns 512

The stores, two routers and the load generator share one otherwise idle 32-core AMD EPYC virtual machine. These are the
highest rates that kept a p99 of 100 ms for 6 s, a statement at a time. The two commits took turns, and 0e4e7fc chose its own
connections and starting rate.

| Orders/s | Commit | Run 1 | Run 2 | Run 3 | Median |
| --- | --- | --- | --- | --- | --- |
| **Split** | 245a756 | 5,032 | 4,831 | 8,489 | **5,032** |
| Unsplit, clients straight to the store | 245a756 | 983 | 906 | 954 | 954 |
| Split | 0e4e7fc | 252 | 246 | 212 | 246 |
| Unsplit, in the baseline's runs | 0e4e7fc | 856 | 1,020 | 851 | 856 |

The spread is wide because the p99 is mostly between 85 and 115 ms all the way from 5,000 to 9,000 orders/s.

## Targets

| What | Target | Verdict |
| --- | --- | --- |
| Flash sale on separate machines | 5,000 orders/s; 10 times the unsplit store, and twice its best one-flight form | Met while a round trip stays near 2 ms |
| | Then 10,000 | **Missed** at that p99 |
| Flash sale on one machine | Twice the unsplit store | Met |
| The order in one flight | As fast as a statement at a time | **Missed** in those runs. Earlier single trials kept a p99 of 53 ms at 6,000 and 85 ms at 7,000. |
| That load while inventory is copied, flipped and reversed | Stalls of at most 250 ms | Met. But `orders` [cannot start to leave](scale.md#one-hitch-ended-a-flash-sale) the hot table's store in a large sale. |
| One product takes every order | 3,000 orders/s | Met |
| Selling out | Never oversold, no stock stranded; retryable aborts of at most 0.1% | Met |
| Clients that lock the hot row | Near half the unsplit rate; they slow no other product | **Missed:** a quarter, and other products' p99 rises. [Why](lockers.md) |
| Four times more load than fits | Goodput within 10% of its peak | Met at three times |
| | The excess is refused quickly; other queries keep their p99 | **Missed** |
| Checkout with no hot rows, on separate machines | As many orders as the unsplit store | Met |
| Point reads through a router | Twice PgBouncer | Met |
| | 0.6 times direct; no more CPU a query than PgBouncer | **Missed** |
| A join by key | At most 3 times the unsplit latency | [At the line](earlier-figures.md#reads-across-stores): 3.05 times under load |
| What cuts cost orders | At most 5% | **Missed:** 0-23%. A join by key takes no cut. |
| What the barrier adds | At most 2 round trips | **Missed:** three, and the rest of a commit. None for an unlocked row read by key. |
| Peak day: 420 tables, 12,000 connections | 55,000 transactions/s at a p99 of 100 ms | [Carried](scale.md#the-two-peak-days), but the p99 is **missed** |
| | 64 KB a router for an idle connection | Met |
| A primary, router or coordinator dies at that peak | Normal p99 within 5 s | **Missed** for a primary |

## Targets for copying

The figures are [below](#copying). Native is binary logical replication.

| What | Target | Verdict |
| --- | --- | --- |
| Lag at 55,000 writes/s | A p99 of 250 ms | Met for two minutes. For ten, on 16 cores of a busy machine, it was 141 ms, but the load reached only 47,100/s (outbox under 6 MB, mover 33 MB). |
| The same with a long transaction open, or on separate machines | The same | **Missed** |
| Catching up on inserts | 3 times native | Met |
| Catching up on skewed updates | 10 times native | **Missed** on separate machines |
| Backfill | Twice native | Met on one machine, **missed** on separate ones |
| Backfill of ten times the rows | Linear | 1.3 times as long a row |
| A load's p99 beside a copy | 1.5 times its quiet value | Met in one run of two |
| Capture's cost in peak writes | 15% | **Missed** |
| A flip's slowest client | 100 ms on one machine, 250 ms on separate ones | **Missed** on one; met on separate ones, at 39,600 of the 55,000 rows/s offered |

## Copying

These are single runs, on PostgreSQL 15 with fsync and no standbys, and a table with three indexes. Each compared the two
copies at its end. *One machine* is a quiet 32-core virtual machine that held the stores, the mover and the load. *Separate* is an 8-core
virtual machine for each store and a 4-core one for the mover and the load, about 2 ms apart. *Native* is binary logical replication.
The journal has the other runs: [outbox](outbox.md), [backfill](backfill.md), [verify](verify.md).

| Benchmark | Setting | cleave | Native |
| --- | --- | --- | --- |
| `Lag`, p99 at 55,000 skewed writes/s | One machine | 92 ms over two minutes; outbox under 10 MB | |
| The same with a long transaction open | One machine | 1,335 ms over ten minutes, and the load fell to 18,700/s; outbox under 13 MB | 4,030 ms over 30 s |
| `Lag`, p99 at 15,000 skewed writes/s | Separate | 285 ms over a minute | 8 ms |
| `CatchUp`, inserts/s | One machine | 447,000 | 103,000 |
| | Separate | 433,000 | 126,000 |
| `CatchUp`, skewed updates/s | One machine | 1,010,000 | Cut off |
| | Separate | 747,000 | 91,000 |
| `Backlog` of three minutes at 15,000/s | Separate | Gone in 4 s | 59 s |
| `Backfill`, rows/s with indexes | One machine, 4 million | 866,000 | 365,000 |
| | Separate, 10 million | 738,000 | 487,000 |
| `BackfillUnderWrites`, 10 million rows | Separate | 15 s, verified in 9 s | 29 s |
| The same, 100 million rows | Separate | 198 s, verified in 95 s | Its slot filled the log's 8 GB disk |
| `BesideACopy`, a load's p99 | Separate, two runs | 1.5 and 1.8 times its quiet value | |
| `Capture`, loss of peak writes | One machine | 24%, of which the fence is 6 | 2% |

- **Size.** The 100 million rows were of 92 bytes, under 10,000 hot updates, deletes and re-inserts a second. The process
  with the mover took 26 MB, and no snapshot lasted over 1.3 s. No run took over 67 MB. At that rate 900 million rows take
  30 minutes and 3 TB take 18 hours, and verifying takes half as long again. Expect more: this table fitted in memory.
- **A long transaction** keeps every version of a hot row, which each writer and each batch must then walk. That is the likely
  bottleneck, and the outbox is not. Keep long transactions off the owner of hot rows.
- **Capture** is a trigger and an insert for each changed row, or for each `INSERT` or `COPY`. Groups that are not moving or reversible pay nothing. An 8-core owner
  with capture on peaked at 25,000-38,000 writes/s, which is why the separate runs are at lower rates.
- **A table with code of its own** is copied at about half the rate.

## Point reads: CPU

The method is in [the benchmarks](earlier-figures.md#point-reads).

| µs of CPU for each | In the router | In PgBouncer | Whole machine: direct, router, PgBouncer |
| --- | --- | --- | --- |
| Prepared read | **117** (110-121) | 36 (35-39) | 97, 247, 219 |
| Read with literals | **118** (118-127) | 34 (32-38) | 147, 302, 229 |
| Pipeline of ten reads | 165 (156-166) | 146 (131-154) | 242, 462, 757 |
| `BEGIN`, read, `COMMIT` | 261 (260-271) | 131 (105-131) | 215, 541, 716 |
| One-row update | 238 (233-239) | 54 (52-57) | 451, 709, 550 |
