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

The queue tells foreigners by a row's version, so a guest first locks the row by a query of cleave's, and reports what it found and left. That is one more round trip under the lock.
It also stays until its commit is finished in every store, since the next batch has passed its barriers.

What it will draw is known only from others of its kind. One that surprises the queue gets `40001`, which is better than failing every open order of its row.

On one machine with 32 cores, the whole day's mix reached 1,640-1,790 orders/s with holders, and 1,900-1,980 with the first version of guests, in one run at each of two offered rates. Restocks no longer failed.
At a round trip of 1 ms it reached 1,140, and 82 orders failed. All these runs were overloaded, so **the day's 5,000 at a p99 of 100 ms was not shown**. The two faults below were found afterwards, and the run was not repeated.

## Wrong guesses

- That one slow guest should make its kind holders for a second. On busy cores that was nearly always, just when it cost most. It now takes three in a row.
- That a row's holder had it since that holder's first grant. An amendment takes other rows first, so its hot row looked held for long, and 0.4% of the orders with tickets were passed.
