# Clients that lock the hot row

## Problem

`SELECT ... FOR UPDATE`, and `RETURNING` a statement at a time, must show the row's true value, so they must lock it until
they commit. The aim was half the unsplit rate, and no harm to the orders that can be batched.

All figures are from [separate machines](first-figures.md#separate-machines).

## By themselves

A locker holds the hottest row for 7.4 more statements on average, and then for its commit. Straight to one store that is
7.4 round trips and one replicated commit. Through a router every statement takes two round trips, and the commit takes two
replicated writes before the row is free. On paper that is 0.38 of the unsplit rate. We measured 0.23-0.26.

| Design | Orders/s, `for-update`, 8 connections, three runs in turn |
| --- | --- |
| **The row is freed once the decision is replicated** | 53, 47, 52 |
| It is handed on as soon as the decision is in the primary's memory | 55, 51, 67 |

The second is `experiments/handon/early-release.patch`. Each build ran on one router of the same cluster. It gains 4-29%.
But the next locker then reads a value that a failover can take back. Its own commit would fail, yet a client that only
reads, or rolls back, has seen an order that never was. That breaks P1's reads, so it lost.

Two bolder designs were not built:

- **A sequencer that hands out values in memory**, as if every earlier order will commit. One rollback makes all the later
  answers dirty reads.
- **Answering the locker's inserts from the router**, and sending them with its `PREPARE`. It is safe, and would save about
  three of its sixteen round trips. That is still short of half, since the hop through the router alone halves the rate.

## Beside a sale

Twenty lockers a second, beside 3,000 batched orders and 200 for other products:

| When the main lane meets a held row | Batched orders, p50 and p99 in ms | Other products |
| --- | --- | --- |
| It waits 20 ms, and then the row's own lane commits those orders | 1,805 and 2,736; 2,841 and dropped | 2,549 and 3,148; some dropped |
| **It does not wait. The row's lane waits, and hands the orders back** | 70 and 333 | 66 and 193 |

The first looked cheap, since one locker costs only 20 ms of waiting and one more batch. But a locker holds two rows, and
each cost the serial part about 60 ms, forty times a second. Now each costs one refused flight. A lane keeps the row and
commits by itself only when it has waited 100 ms, which shows a queue of lockers, or when an order has come back four times.

Other products still suffer at the tail, because an order is prepared together with its batch, and the batch is rolled back
when one of its rows is held. Preparing each order apart would end that, and costs what [batching](hot-rows.md) saved.
