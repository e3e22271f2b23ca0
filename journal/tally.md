# Can an order's page do without a cut?

A sale day shows one order's page for every five orders. It joins three stores and has two one-to-many tables, so [no optimistic read](looks.md) could prove it in busy stores, and it [waited for a cut](cut.md#parties).
At 3,000 orders a second a page took 70 ms, most of it the rest between cuts. Two routers took 26 cuts a second of 10.5 ms each. Orders also queue behind pages, on the same connections.

## The roofline

A cut is about eight flights in a row and a commit's two replicated writes. To leave commits five sixths of the time it must rest five times as long, and a reader waits for half of that. So a page takes some 40 flights' time.
With no cut it needs three: one for its snapshots, one to fetch and one to evaluate.

## Options

The obstacle is a row that comes and goes between two looks, which no query can see.

| Design | Verdict |
| --- | --- |
| A shorter cut, with the listing and the question to the decider in the flights that close the gates | Not built. On paper it saves a third, since the commits' own writes remain. |
| Leave the busy decider's gate open, and check that nothing later shows elsewhere | Not built. By a rough estimate a third of the tries fail at 450 commits a second, and a commit that has come and gone is in no listing. |
| Writers mark the tables from which they remove rows | Not built. Every way to commit would have to predict that, and a table with steady deletes would never pass. |
| **Count the index entries that each fetch meets** | Chosen. Writers do nothing, and only changes to the very rows disturb it. |

`looks.md` had rejected the last because it depends on the plan. But PostgreSQL counts a backend's reads of each index, its searches, and its sequential scans. So the reader can tell afterwards whether the plan was one that proves anything.
Its own `REPEATABLE READ` snapshot keeps the entries from being removed. An entry also appears before its transaction is prepared, so the count needs no barrier and no second pass.
`models/tally.pml` fails without any one of its four rules.

Pages still go in parties, since locks and stamps cost more than rows. In a crowd those begin up to 12 ms apart.

## Figures

One split dev cluster on 32 cores ran the day's mix for 5 s at a time, with each change switched in turn. pgbench sent about 2,050 orders a second. The host was starved during the first of the three rounds.

| | Cuts | Tallies | Tallies, and [product pages that wait](statement-costs.md#beside-a-sale) |
| --- | --- | --- | --- |
| Order page, p50 in ms | 127, 85, 61 | 100, 16, 17 | 88, 13, 14 |
| Its p99 | 360, 234, 195 | 485, 65, 52 | 480, 44, 51 |
| Order, p50 | 202, 146, 81 | 304, 83, 87 | 312, 66, 79 |
| Its p99 | 566, 375, 201 | 725, 266, 251 | 749, 166, 214 |
| Seconds for which one router closed the gates | 0.62, 0.67, 0.53 | 0.20, 0.07, 0.10 | 0.30, 0.05, 0.11 |
| CPU seconds of the three stores, with standbys | 29.3, 29.2, 31.5 | 30.0, 34.3, 33.7 | 29.5, 31.4, 31.9 |
| Of the routers | 22.0, 22.0, 22.3 | 21.9, 21.8, 22.5 | 21.6, 21.5, 22.1 |

One tally in a hundred found its rows stirred, and three in the starved round. **Pages are four times as quick, and the orders' gain is lost in the spread.** Tallies cost the stores 2-17% more,
because parties are smaller. In the starved round orders were slower with them, which one round cannot tell from the host.
Twice the rest between the remaining cuts changed nothing.

## What still takes a cut

A list of the newest orders does, since its index range is never still. So does a fetch with a condition that its index does not apply and that drops a row, a table that is scanned whole, a partitioned one, and any join inside a transaction.

## Wrong guesses

- That the lists of the newest orders would keep the gates as busy by themselves. Most of them hold as glances once the pages' cuts are gone.
- That a fetch whose parent has no rows yet can be skipped. Its parent may be in the same flight. Every tally failed, and every answer was still right.
