# What a sale feels of a split

## Problem

Flips, new catalogs and the cold start made nine tenths of a sale's slowest orders. The aims were a sale day with a p99 of 100 ms through a whole split,
at 5,000 orders/s on one machine and at 2,500 with a round trip of 1 ms; flips and a cold start at most 50 ms over the steady p99; and a stall of 50 ms.
**This work met none of them.** New groups are no longer felt, and the cold start is shorter. [Foretold flips](foretold-flips.md) takes up what a flip still cost.

Each order's time from pgbench's log was set against the times of the commands. Go's execution traces of a router and the coordinator gave every wait with its stack,
and `log_min_duration_statement` the stores' side. Figures are single runs on 32 virtual cores with 768 clients unless they say otherwise. Other work landed between
the runs, so a change counts here if its wait went from the traces.

| Orders alone, at 1 ms; all in ms | Before | After |
| --- | --- | --- |
| `blind-guarded` at 1,000/s: the p99 of a 40 s split | 175 | 164, traced |
| Its slowest in the cold start | 329 | 235 |
| Its p99 in the flips; their stalls | 180-258; 107-131 | 173-274; 101-151 |
| With `blind-orm` at 2,500/s: the p99; the slowest in the cold start | 704; 1,878 | 401; 723, with a cheaper order too |

The day's figures below are from before joins shared the making of their plans.

## The roofline

| | Floor at 1 ms | Seen at 1,000 orders/s, ms |
| --- | --- | --- |
| Hold | A replicated write, 4 | 4 |
| Await | An order and two renewals, 45-55 | 29-79 |
| Fence | A round trip | 10-21 |
| Drain | With nothing left, a write and three round trips, 7 | 14-38 |
| Hand-over | 4 | 10-17 |
| Take-over | 4 | 7-15 |
| The held orders, over their own time | 0 | 45-110 |

So while a flip waits for open orders, its stall cannot be under 65 ms.

The day's limit is processor time. The machine gives about 20 cores' worth. At 1,000 orders/s the day keeps 10 busy before the first flip and 17 after the last `finish`,
when its 210 joins a second span stores. At 2,500/s it keeps 15 busy before the split, and falls behind at the first flip. With so little to spare, the backlog of a
100 ms stall takes a second to clear: the p99 is 35-57 ms before the flips, 0.4-1.2 s in them and 79 ms after the finishes. The delay of `--round-trip` costs 3-4 cores itself.

## What was changed

| Where orders waited | Change | Gain |
| --- | --- | --- |
| Each statement in the first store was told of a new catalog, and waited for it with its connection in hand. The pools grew to 209 cold backends. | The store counts the versions that changed only groups or key triggers. No statement waits for those. | Creating a group beside the day: slowest order 615 ms at 1 ms before, and 56 ms with no delay after, where it is 38 with no command |
| After each such catalog: five definitions of 10-20 ms each, descriptions, roles, OIDs and prepared statements, all anew | They go by the schema's own version. | No definition is read again. |
| Each router read each definition, and again from the follower every 3 s for each statement. | A coordinator reads it once for all, and the follower's in the hold. | Not timed by itself |
| A cold start's ten logins and five definitions, one after another | They are made when an application fills its pool. | Those waits are gone. |
| Each router's first seven orders took the hot row by themselves. | A router with many clients expects a rush from the first two that meet. | Not timed by itself |
| The new owner's watch, whose triggers take 20-50 ms to make, and one more mark | They are set in the follower beforehand. | Those waits are gone. |
| An amendment met the flip of `billing` with a hot row in hand. The orders inside `billing` waited for the row, and the flip for them. | A holder first enters the moving groups that its kind goes on to write. | Found by reading. The day's five flips at 1,000/s went through at once. |
| The relay's batch every 20 ms, and a last drain behind one of them | A batch every 150 ms, and no pause during a hold | Its backends took 0.20 cores and not 0.32, at 100 orders/s. The day's drains took 7-23 ms, from 12-45. |
| Planning in the steps of the stall | One connection in each store rehearses them, and again beside the drain. | The hand-over took 10-17 ms, from 14-16. The fence gained nothing. |

The costs: a follower lags by up to 150 ms. A pool that fills has about 25 connections opened in each store that owns tables, sale or none. And two first-time inserts that
meet on a crowded router are deferred, which claims their table's `xmin` for batches, as eight did before.

## What was not

| Option | Verdict |
| --- | --- |
| Let deferred orders live through a flip, and hold only their batch | Not built. `billing` is an order's last statement, yet its flip waits 44 ms against 47: the wait is for commits, and the batches under way must still end. That bounds the gain at about 20 ms of 110. A day's amendments really write all three groups, and must drain anyway, so there it gains nothing. It would have to carry row names, digests, disturbances, loans and the queue's row versions between stores. It is what clients that pause inside an order need. |
| Hand over beside the drain, in a transaction that commits after it | Not built. A paused mover would hold the lock that a rescue needs. |

## Wrong guesses

- I took the steps of the stall to be slow because their connection was cold. A warm one hardly helps, since the fence drops its plans too.
- Warming a follower every second seemed free. After a flip the follower is the busiest store, and the warming took its connections from under the batches.
- I expected the day's limit in the flips. It is in the joins that a flip begins.
