# How do amendments and restocks keep out of a sale's way?

At 5,000 orders/s a shop's day has 250 other writers of the hot rows a second. Each was a holder. It waited for every open ticket and batch of its row, no new ones began meanwhile,
and the orders that it held up kept their other rows' tickets waiting too.

Times are p50 and p99 in ms, of orders that are shown ids, in [the queue's simulation](../internal/hot/queue/sale_test.go) at a round trip of 0.8 ms.

| Design | Orders | Other products | Amendments |
| --- | --- | --- | --- |
| No other writers: the floor | 18; 32 | 8; 10 | |
| 250 holders a second | 30; 126 | 8; 11 | 19; 135 |
| Restocks return their arithmetic from a batch, which leaves 200 | 22; 100 | 8; 11 | 16; 102 |
| Those pass tickets, and members wait outside their batches | Seconds | 7; 11 | 88% refused |
| **Those are [guests](../internal/hot/queue/guest.go): only a batch's turn waits** | **23; 43** | 11; 20 | 7; 22 |
| The same, at 1,000 a second | 29; 52 | 16; 35 | 9; 1,305, and 2% refused |

Tickets exist to keep ids in order, so a holder that draws none of those ids need not wait for them. My first try still kept members out of batches while such a holder waited. The holder then
waited for earlier members, and those for tickets that waited for the holder. A guest leaves the forming of batches alone, and other products share its delay in return.

The queue tells foreigners by a row's version, so a guest first locks the row by a query of cleave's, and reports what it found and left. [A later entry](stay.md) takes that round trip away, and has the guest leave at its decision.

What it will draw is known only from others of its kind. One that surprises the queue gets `40001`, which is better than failing every open order of its row.

On one machine with 32 cores, the whole day's mix reached 1,640-1,790 orders/s with holders, and 1,900-1,980 with the first version of guests, in one run at each of two offered rates. Restocks no longer failed.
At a round trip of 1 ms it reached 1,140, and 82 orders failed. All these runs were overloaded, so **the day's 5,000 at a p99 of 100 ms was not shown**. The two faults below were found afterwards, and the run was not repeated.

## What a guest costs

A trace at a round trip R of 8 ms showed an amendment keeping its row for 13.5 R: 1 for the queue's messages, 1 for cleave's lock, 4 for its last two statements and 7.5 for its commit. The floor, with no barrier and no lock of cleave's, is 9.

It also showed that an amendment was decided by the store that it updated first, which has the orders. So the stock's store was prepared, its tables were marked as crossed,
and every product page paid for that. Now the store of the first hot table decides, and the guest leaves then, which saves 2 R. Its cold updates are no longer deferred in a rush, only to run after all.

These are single runs of 3 s on 32 cores with no delay, too short for their rates to mean much. The three changes were not timed apart. Times are in ms.

| Load | | A guest's stay | A batch's wait for its turn | Orders' p50; p99 |
| --- | --- | --- | --- | --- |
| `blind-guarded`, 5,000/s offered | Alone | | 2 | 29-31; 76-97 |
| With amendments and restocks | Before | 22 | 20 | 236; 418 |
| | After | 15 | 16 | 74; 152 |
| The whole day, 2,500/s offered | Before | 34 | 31 | 144; 440 |
| | After | 15 | 16 | 85; 296 |

Both times, amendments and restocks added 7% to the machine's CPU time.

A later run of 5 s offered 5,000 `blind-guarded` orders a second on 400 connections, of which pgbench sent about 4,100. Alone they had a p50 of 27 ms and a p99 of 40. With 153 amendments and 43 restocks a second, they had 38 and 61, for 9% more CPU.
A guest stayed for 9 ms. With one order in ten a borrower, 1,760 a second had 33 and 86. Nothing failed.

In the simulation I tried four other rules for when guests get their gap: keeping them off the rows of batches that are not yet ready, letting all waiting batches go between two gaps, sharing a gap among all rows,
and having guests only in common gaps. None gained more than 6 ms of the orders' p99 of 40-93, and some tripled the amendments'. A stay of 8 R in place of 12 gained 11-28 ms. So it is the stay that counts.

Nor does the queue prolong a stall. When the simulation held all arrivals for 100 ms, at 1,500 orders/s with tickets and guests, those that came 50 ms after its end had their usual median.

## Guests that fall behind

A row served one guest in each gap. With large batches the hottest row gets more amendments than there are gaps, so some waited 1.7 s and were refused. Three rules now prevent most of that:

1. Guests that have waited 80 ms follow one another in one gap, until that is 80 ms old.
2. One that has waited 500 ms stays a guest while its row changes hands. It used to turn holder, and the others of its kind then passed it.
3. Guests that one stall has caught count as one tardy guest. Three at once, as in a flip, made their kind holders for 5 s.

The simulation, with a threshold of 10 ms for the first rule, shows what they gain and cost:

| Round trip, ms | Orders and amendments a second | Refused before; after | Orders' p99 before; after, ms |
| --- | --- | --- | --- |
| 0.8 | 3,500; 250 | 0; 0 | 38; 38 |
| 0.8 | 3,500; 600 | 0; 0 | 44; 161 |
| 2.4 | 2,000; 140 | 0; 0 | 152; 212 |
| 2.4 | 2,000; 250 | 2.9%; 0 | 217; 328 |
| 3.2 | 2,000; 170 | 2.4%; 0 | 295; 381 |
| 2.4 | 2,000; 600 | 14%; 12% | 354; 397 |

Orders thus paid even where nobody had been refused, which is why the threshold is 80 ms. The table was not made again with that. [On a real day](strides.md#figures), the first rule alone took the failures from about 50 to 35, and all three to 0-5.
The hottest row can serve about 70 guests a second, and batches get only what those leave of its time.

## Wrong guesses

- That one slow guest should make its kind holders for a second. On busy cores that was nearly always, just when it cost most. It now takes three in a row.
- That a row's holder had it since that holder's first grant. An amendment takes other rows first, so its hot row looked held for long, and 0.4% of the orders with tickets were passed.
