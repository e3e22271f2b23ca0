# Why do other tables feel a migration?

## Trace

Ten routers and four stores with 420 tables shared four cores, which 50 orders, 50 joins, 500 reads and 100 updates a second kept half busy. One `ADD COLUMN` filled them. With the first change below already made,
`perf` showed 3.3 s of extra CPU in the next 2 s, and the stores' logs showed the waits. **No one cause is large.**

| Cause | Evidence | Change |
| --- | --- | --- |
| Every router listed every store's OIDs again, and its statements there waited | 50 ms of a store's time for each listing | An OID is never given twice, so the old map serves until a statement meets something that it lacks. |
| Every router listed the first store's at once | 12 listings, 0.7 s | Five routers or more spread them over some seconds. |
| Each join lost its stamps with its plan, and waited for the new catalog | 112 calls of the slow check, 1 s | Stamps outlast plans, and a change of other tables is not waited for. |
| Any DDL but `ALTER TABLE` had every write wait for the catalog | `writes-wait-for-a-slow-catalog.py` | New tables, their sequences and new indexes count as altered tables. |
| The stall made `stock` hot, so each router prepared its first rehearsals | 0.5 s in routers | None |
| Backends planned again | 0.7 s | None |
| Renewals, since each overtaken statement asks for one | 1,151 in 4 s | None |

We had suspected the catalog's own load. It ran twice for ten routers, and its decoding was not among the routers' 45 largest gains.

## Figures

The slowest operation after each migration, in ms. The changes were not timed one by one, and the later build has other work in it too.

| | Checkout | Join | Point read |
| --- | --- | --- | --- |
| With the first change only | 5,177, 1,601, 2,910 | 4,173, 1,568, 2,365 | 3,305, 449, 707 |
| With all four | 5,882, 700, 771, 1,217, 961, 940 | 978, 267, 389, 439, 754, 353 | 626, 151, 122, 164, 296, 124 |

**The goal is missed.** The altered table is the parent of the orders, but the point reads have nothing to do with it. And a cluster's first migration still stopped checkouts for over 5 s, which is not traced.
What is left is that a new catalog drops all that a router has derived: plans, rehearsals and their descriptions. To keep those, they must stop pointing into one catalog.

## A holder that waits for the catalog

[The mixed day](mixed-traffic.md#with-lockers-and-sell-outs) with ten routers still had checkouts of 0.6 s at an `ADD COLUMN` of an unrelated table. A lock that held the catalog's load back for 1.5 s made plain who waited:
[updates of stock](bugs/parents-update-waits-for-an-unrelated-migration.md), and every order behind them. These are single runs with that lock, two routers and three migrations, in ms.

| | Checkouts' p99 | Slowest |
| --- | --- | --- |
| Before | 1,468 | 1,704 |
| After | 40 | 152 |

Five other transactions of 9,559 waited over 0.2 s. DDL that drops anything, or that changes a function or a view, still has every statement that it overtakes wait for the catalog.
`migration-under-light-load-stalls-checkouts.py` passed once on seven cores before this change. It alters a parent of the orders, which this does not spare.

## A join's stamps

A small join compared the versions of its tables' catalog rows in each store, each time. The planner now computes that part, and PostgreSQL's invalidation repeats it.
[That was rejected once](cut.md#joins-beside-a-sale) for two reasons. A plan made under an old snapshot would keep an old result, so the function takes a new snapshot, and only `READ COMMITTED` uses it.
A changed enum invalidates nothing, so enums are still read each time.

On those four cores a join by key went from 2,236 a second (1,743-2,879) to 2,732 (1,853-2,780), which is within the noise. That is 0.10 of one PostgreSQL, where the aim is 0.22. Its four round trips remain.
