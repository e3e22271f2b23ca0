# What the fixes cost

Commits 4c74281 (before) and 6ec2f30 (after) alternated, three runs each, on a virtual machine with 32 cores, otherwise idle, and PostgreSQL 15.18.
Each run had a new cluster from `cleave dev up`. No run is left out.

Checkouts (scripts not in this repository) order two of 300 products, by guarded increments (*blind*) or `FOR UPDATE` (*locking*).
Their first 2 s count only for failures. The data agreed after every run.

## Through a split

Three spellings of a blind checkout (plain, an ORM's, and with settings) share 2,000 orders/s, over 100,000 earlier orders:

    pgbench -n -M extended -c192 -j16 -R1000 -T47 -l -f PLAIN -f ORM -f SETTINGS    # on each of two routers

After 5 s, orders, inventory and billing each move and flip, inventory is reversed and flipped again, and all finish, with 1 s between steps.

| Each run | Before | After |
| --- | --- | --- |
| Failed orders | 46, 16, 116 | 0, 0, 0 |
| Orders/s | 1,976, 1,971, 1,959 | 1,957, 1,974, 1,963 |
| p50, ms | 20, 22, 22 | 25, 27, 25 |
| p99, ms | 88, 64, 84 | 86, 83, 87 |
| Slowest, ms | Infinite, as orders failed | 190, 207, 201 |
| Last step done, s | 37, 33, 34 | 37, 42, 37 |
| CPU-seconds, with set-up | 1,053, 1,016, 1,046 | 1,113, 1,071, 1,115 |

Orders no longer failed with `40001` or `40P01`. The median order costs about 3 ms more, and the run 6% more CPU.
The second run of each lost 23-25 CPU-seconds to the host, and the others under 6.

## After the split

With 20,000 earlier orders, after `VACUUM ANALYZE`. A statement uses a random key, and its figure is a run's mean.

    pgbench -n -c1 -T3 -M prepared -f STATEMENT    # also -M extended
    pgbench -n -M extended -c6 -j6 -T8 -l -f LOCKING    # on each of two routers

| Median (range), ms | Before | After |
| --- | --- | --- |
| Read, prepared | 0.33 (0.30-0.34) | 0.37 (0.34-0.43) |
| Read, unnamed | 0.34 (0.33-0.35) | 0.49 (0.47-0.54) |
| Update, prepared | 1.50 (1.33-1.63) | 1.65 (1.61-1.70) |
| Update, unnamed | 1.53 (1.28-1.68) | 1.81 (1.67-1.96) |
| Two-store join, prepared | 0.99 (0.89-1.01) | 1.17 (1.11-1.17) |
| Two-store join, unnamed | 1.03 (0.87-1.08) | 1.20 (1.10-1.24) |
| Locking, orders/s | 320 (318-350) | 294 (273-302) |
| Locking, p50 | 23 (22-25) | 27 (25-27) |
| Locking, p99 | 103 (95-108) | 116 (104-121) |
| Locking, slowest | 117 (111-138) | 173 (114-180) |

Nothing failed. Unnamed reads cost about 40% more, prepared reads 13% and joins 17%, and locking checkouts place 8% fewer orders.
The other ranges overlap or touch.

## The sample shop

    make bench ARGS="--rate 3000"    # one run through the split, with no search

| Each run | Before | After |
| --- | --- | --- |
| p50, ms | 28, 19, 19 | 26, 22, 21 |
| p99, ms | 130, 69, 70 | 89, 77, 87 |
| Slowest, ms | 573, 203, 197 | 244, 226, 246 |
| Longest stall, ms | 244, 129, 121 | 147, 129, 138 |
| CPU-seconds, with set-up | 1,276, 922, 913 | 1,025, 1,069, 1,068 |

No order failed, and the promises that this load tests held. The first run of 4c74281 lost 116 CPU-seconds to the host (the others under 6),
missed the p99 of 100 ms, and was stopped at a limit of 75 s, after it had printed its figures.
Against the other two, the fixes add 7-20 ms to the p99 and about 16% to the CPU, so the highest rate has probably fallen.

Not measured: the search of `make bench` for that rate, failover, DDL and several machines.

## The highest rate, at commit 75a6cbc

Commits 4c74281 (before) and 75a6cbc (after) alternated, three runs each, on a virtual machine with 32 cores, otherwise idle, and PostgreSQL 15.18.
No run is left out.

    make bench ARGS="--only through --from 2500"    # a search of six runs through the split

| Each search | Before | After |
| --- | --- | --- |
| Highest rate at a p99 of 100 ms, orders/s | 4,782, 5,935, 5,938 | 2,613, 2,298, 3,248 |
| Slowest order at that rate, ms | 272, 295, 247 | 230, 252, 292 |
| Longest stall at that rate, ms | 144, 132, 122 | 134, 162, 134 |
| CPU-seconds lost to the host, of 5,100-6,700 used | 160, 11, 18 | 21, 38, 24 |

**The highest rate fell by 56%**, from a median of 5,935 to 2,613. No order failed in the 36 runs, and the promises that this load tests held.
These are the runs, each as the orders/s offered and its p99 in ms:

| Search | Kept 100 ms | Missed it |
| --- | --- | --- |
| Before, 1 | 2,500: 86; 3,536: 67; 4,205: 95; 4,585: 86; 4,788: 95 | 5,000: 112 |
| Before, 2 | 2,500: 62; 5,000: 85; 5,946: 86 | 6,484: 112; 7,071: 123; 10,000: 162 |
| Before, 3 | 2,500: 66; 5,000: 92; 5,946: 85 | 6,484: 104; 7,071: 121; 10,000: 261 |
| After, 1 | 2,500: 93; 2,611: 99 | 2,726: 101; 2,973: 100.1; 3,536: 105; 5,000: 129 |
| After, 2 | 625: 81; 1,250: 89; 1,768: 77; 2,102: 88; 2,292: 97 | 2,500: 107 |
| After, 3 | 2,500: 92; 2,973: 88; 3,242: 97 | 3,386: 109; 3,536: 111; 5,000: 129 |

The p99 rises slowly with the rate, so about 30 ms more of it halves the figure. The cluster still kept up with 5,000 orders/s, at a p99 of 129 ms.
A run stops early once it cannot keep its p99, as those at 10,000 did, and one of the two at 5,000 after the fixes may have.
Earlier searches of 4c74281 started at 1,000 and found 3,671-5,649, so compare only figures taken in turn.

    make bench ARGS="--rate 3000"    # one run through the split, with no search

| Each run | Before | After |
| --- | --- | --- |
| p50, ms | 25, 19, 18 | 29, 26, 24 |
| p99, ms | 107, 73, 74 | 109, 101, 93 |
| Slowest, ms | 304, 204, 201 | 298, 304, 250 |
| Longest stall, ms | 158, 129, 123 | 164, 139, 144 |
| Length of the run, s | 46, 41, 40 | 47, 46, 45 |
| CPU-seconds, with set-up | 1,029, 917, 929 | 1,086, 1,109, 1,099 |
| CPU-seconds lost to the host | 55, 2, 1 | 6, 3, 1 |

No order failed, and P1, P3, P5 and P7 held; this load does not test the others. Two runs of 75a6cbc missed the p99 of 100 ms, as did the run of 4c74281 that lost most to the host.
By the medians, the fixes add 7 ms to the p50, 27 ms to the p99 and 18% to the CPU.

Not measured: the `unsplit` and `split` sides, which fix costs what, failover, DDL and several machines.

## The costs of commit e4b52a5

Commits 4c74281 (before) and e4b52a5 (after) alternated, three runs each, on a virtual machine with 32 cores, otherwise idle, and PostgreSQL 15.18.
No run is left out.

    make bench ARGS="--rate 3000"    # one run through the split, with no search

| Each run | Before | After |
| --- | --- | --- |
| p50, ms | 25, 20, 20 | 31, 30, 29 |
| p99, ms | 106, 76, 77 | 114, 123, 105 |
| Slowest, ms | 339, 217, 212 | 260, 350, 279 |
| Longest stall, ms | 189, 131, 130 | 149, 167, 156 |
| Length of the run, s | 47, 41, 42 | 46, 47, 47 |
| CPU-seconds, with set-up | 1,042, 937, 980 | 1,090, 1,146, 1,150 |
| CPU-seconds lost to the host | 41, 5, 8 | 6, 7, 7 |

No order failed, and P1, P3, P5 and P7 held; this load does not test the others.
**All three runs of e4b52a5 missed the p99 of 100 ms**, as did the run of 4c74281 that lost most to the host.
By the medians, the fixes add 10 ms to the p50, 38 ms to the p99 and 17% to the CPU.

The next runs were made as under "After the split", on another such machine, with statements that may differ:
a read and an update of one order by its key, and a join of that order with its bill.

    pgbench -n -c1 -T3 -M prepared -f STATEMENT    # also -M extended
    pgbench -n -M extended -c6 -j6 -T8 -l -f LOCKING    # on each of two routers

| Each run, ms | Before | After |
| --- | --- | --- |
| Read, prepared | 0.40, 0.45, 0.43 | 0.59, 0.54, 0.43 |
| Read, unnamed | 0.44, 0.44, 0.40 | 0.74, 0.70, 0.53 |
| Update, prepared | 2.09, 2.14, 1.81 | 2.95, 3.32, 1.88 |
| Update, unnamed | 2.20, 2.48, 1.72 | 2.87, 3.39, 2.05 |
| Two-store join, prepared | 1.43, 1.41, 1.16 | 1.56, 1.84, 1.29 |
| Two-store join, unnamed | 1.53, 1.29, 1.09 | 1.83, 1.52, 1.27 |
| Locking, orders/s | 137, 192, 230 | 108, 149, 248 |
| Locking, p50 | 63, 47, 33 | 79, 57, 31 |
| Locking, p99 | 290, 160, 140 | 304, 237, 141 |
| Locking, slowest | 391, 179, 172 | 371, 295, 163 |
| CPU-seconds, with set-up | 319, 289, 280 | 301, 303, 299 |
| CPU-seconds lost to the host | 266, 152, 70 | 197, 141, 23 |

Nothing failed, and the data agreed. **The host was busy, so these figures are rough**, and cannot be compared with those of other sections:
4c74281 placed 137-230 locking orders/s here, and 311-350 there.
Only unnamed reads have ranges that do not overlap. They cost 58% more by the medians, and 33% more in the last and quietest pair of runs.
Every statement was slower after the fixes in each pair, though prepared reads and updates by under 4% in the last. The cost to locking checkouts is not settled.

Not measured: the blind checkouts through a split, the search for the highest rate, which fix costs what, failover, DDL and several machines.

## The costs of commit 6ea062b

An earlier comparison, made as under "After the split" but with statements that may differ. Its blind checkouts ran on the split cluster too,
without their first 3 s:

    pgbench -n -M extended -c128 -j16 -R1000 -T13 -l -f BLIND    # on each of two routers

| Median (range), ms | 4c74281 | 6ea062b |
| --- | --- | --- |
| Read, prepared | 0.31 (0.30-0.31) | 0.33 (0.31-0.35) |
| Read, unnamed | 0.32 (0.32-0.33) | 0.44 (0.43-0.47) |
| Update, prepared | 1.45 (1.42-1.47) | 1.45 (1.35-1.94) |
| Update, unnamed | 1.48 (1.44-1.51) | 1.63 (1.52-2.20) |
| Two-store join, prepared | 0.95 (0.94-1.05) | 1.16 (1.10-1.27) |
| Two-store join, unnamed | 0.96 (0.96-1.05) | 1.18 (1.17-1.34) |
| Blind, orders/s | 1,910 (1,887-1,916) | 1,918 (1,889-1,920) |
| Blind, p50 | 17 (17-19) | 21 (19-29) |
| Blind, p99 | 31 (31-61) | 39 (31-48) |
| Locking, orders/s | 328 (311-348) | 318 (315-328) |
| Locking, p99 | 104 (97-108) | 103 (98-106) |

Nothing failed, and the data agreed. Unnamed reads cost about 35% more, and joins about 20%, in ranges that do not overlap.
Smaller differences are uncertain: two runs of 6ea062b lost 22 and 45 CPU-seconds to the host, and the others under 5.
