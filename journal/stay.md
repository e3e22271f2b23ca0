# How short can a holder's stay be?

Every batch waits for the [guests](guests.md) on its rows. At 5,000 orders/s a day has 200 amendments a second, and a batch waited 9-21 ms for its turn, which then took 3-5.
An amendment had its row for 13 round trips (R), and three of those were replicated writes (W). It now has it for 8, with two such writes.

The counts are from traces of each wait, with `dev up --round-trip 3ms` and three nodes for each store. There W is 2.6 R.

## Each change

| Change | Saves | Why it is right |
| --- | --- | --- |
| The guest's own lock goes in its statement's flight, and asks about outsiders there if it must. | 1 R, or 2 | The same queries run in the same order. |
| A holder's update of one row by a unique key [runs ahead of the barrier](../internal/router/exec/ahead.go). | 3-4 R | A participant that has changed the row has its lock, so a hit is the newest version. A miss or an error is undone, and runs again after the barrier. |
| The guest leaves at its decision. | 1 W | Batches under way are told its id, and finish after it in the stores that both write. Later ones find it by their barriers. See [the model](../models/guest.pml). |
| Any holder makes its earlier ids safe before it asks for its row. Only some did. | Up to 1 W | It is the same wait, sooner. |

Leaving early was [tried before](bugs/guest-in-doubt-stops-sales-in-unrelated-stores.md), when every batch waited for the guest's router with no limit. Now the wait is in the store, and a barrier ends it after 200 ms.

A transaction that holds no hot row runs ahead too, but only with its first statement in a store.

## Figures

These are single runs on four cores of a busy machine, at that round trip. An amendment's stay is the sum of its traced waits, with 3 R for the hops that the trace lacks. The new build also has other work on ids and rehearsals.

| | Before | After |
| --- | --- | --- |
| An amendment's stay, beside 100 orders/s | 79 ms | 49 ms |
| `locking-long`, `locking-returning`, `locking-mutex`, orders/s from 8 clients | 28, 53, 48 | 26, 61, 52 |

The second row is within the noise of such runs. **The aims for checkouts that lock, 0.45 of one PostgreSQL and a day of 700 orders/s, are not met**, and were not run at full size.

[Switches](../experiments/stay/policies.patch), which apply to 5c2b74d9, then tried other rules for the guests' gaps on 32 cores. All three groups were reversible, and each rule had 4 s in each of six runs, in random order.
The host was short of processors, so the 4,500 orders/s that were offered were an overload throughout. These are medians and ranges.

| Rule | Orders/s | A batch's wait for its turn, ms |
| --- | --- | --- |
| The guest passes its barrier, and stays until it is finished | 3,000 (2,180-3,200) | 55 (41-67) |
| It does neither | 2,930 (2,730-3,570) | 44 (35-63) |
| A lane's pace includes the gaps | 3,210 (2,680-3,550) | 38 (32-39), and 10 more before the batch starts |
| Two batches under way, not four | 3,220 (2,800-3,520) | 44 (36-52) |
| Guests gather for 25 ms, not 10 | 2,960 (2,630-3,550) | 46 (36-57) |
| Guests go only in gaps | 2,790 (2,410-3,230) | 48 (41-58) |
| That, with 15 ms between gaps, and the pace | 3,130 (2,300-3,640) | 42 (34-52) |

No difference in rate is beyond the noise. So six more runs offered 3,500 orders/s on a quieter host, with two spells for each rule but the first. These are medians and ranges, in ms.

| Rule | Orders' p50 | Orders' p99 | A batch's wait for its turn |
| --- | --- | --- | --- |
| The guest stays until it is finished | 96 | 208 (131-552) | 21 |
| It leaves at its decision | 73 | 176 (118-374) | 13 |
| It does so, and a lane's pace includes the gaps | 73 | 183 (121-518) | 10 |
| **It leaves at its decision, and two batches are under way** | 70 | 136 (106-276) | 10 |

Two batches had the lower mean p99 in each of the six runs. With four, an order can stand behind three gaps. A lane now keeps to two only for 100 ms after a gap, since a sale with no guests may need more to hide its prepares. That condition was not timed.

Runs had 0-9 failures each, whose kind was not logged. In three overloaded runs elsewhere, all four failures were amendments that their row could not serve. Whether that also explains those at 3,500/s is not known.
The hottest row gets 29 amendments a second at 5,000 orders/s, and nearly every batch has that row. So a stay of 15 ms takes 44% of the batches' time under any rule.

## What is left

| While an amendment has its row | R |
| --- | --- |
| The queue's grant, and the guest's leaving | 1 |
| Its two updates | 2 |
| Its client's own round trips | 2 |
| Prepare, then decide | 2 W |
| The commit's barrier, where it outlasts the prepare | 0-1.3 |

| Not built | Would save | Why not |
| --- | --- | --- |
| A commit in one round, for holders | At most W - R | The row's store must still prepare, and then commit, before the row is free. Recovery, barriers and cuts would all change. |
| The guest waits in the store for the batch, and the batch for the guest | 1 R | A batch skips locked rows so that no holder can stall it. A guest that got there first would spoil it. |
| A batch that does not wait for the guest | All | The guest has been shown the row's value, so nothing later may show before it. To leave those members out, the batch must prepare again. |
| A query of a holder's own new rows with no listing | 2-3 R of `locking-long`'s 30 | Rows that were loaded with the keys off could be among its answer, and still committing. |
| A batch that gets ready while a holder commits, as it does beside a guest | Half of what a batch takes from a row | Such a holder would have to report its rows' versions. It matters only where holders and orders alternate. |

## Checkouts that lock

[A later entry](locking-checkouts.md) has their figures on quiet cores, and builds some of the above.

`locking-long` has its rows for 10 round trips of its client's, 8 of its statements' to the stores, and 2 W. One PostgreSQL has the first 10, and W - R.
So its ceiling is about half of one PostgreSQL's rate. If half of 700 orders a second lock, 100 of those want the hottest row, so a stay must be well under 10 ms. On four busy cores `locking-long`'s was about 20.

One cross-store transaction that another store has decided, such as an amendment before the table was hot, marks the hot table as crossed for ten minutes.
Each statement on it then waits for a listing, which adds 5 R to `locking-long` and 4 to `locking-absolute`. That is still so.

An outside mix of locking and blind checkouts had fallen 9 s behind. A like one, at 180 orders/s on 30 products with a ledger's trigger, was traced on four busy cores. Holders queued for 1.3 s and were refused
whether or not the stock sold out, and the backlog went once the first products had. The hottest row was simply full: a holder kept it while it waited for its further rows, and batches of 1.5 orders took 12 ms each between holders.
Near a sell-out, a blind update in that backlog waited up to 2.6 s. The trace does not show how much of this a quiet machine would have.

Having orders yield to waiting holders for 10-40 ms, so that their batches grow, changed no p99 beyond the noise in the queue's simulation at 300-500 orders/s.

## Fairness

A second holder waits in the store, so that the row changes hands with no round trip. It could [overtake the first](bugs/lockers-starve-when-key-is-char-or-date.md), which had 15 ms to get there.
Now the first reports its lock, in a message that nobody waits for.

Before any move, a crowd of holders is no longer refused. No flip can be waiting for it, and its row is as quick as on one PostgreSQL.

## Wrong guesses

- That a holder's inserts look for the parent that it has just inserted. They already did not.
- That an order's own participant need not follow a guest that has left. The test found it showing first, so the batch now passes a barrier in that store.
