# A flip beside an overloaded row

Nobody is refused any more: see [lines](lines.md).

## Problem

`locking-long` was offered 1,500 orders/s from 384 clients, where its rows serve about 245. Every client then waits in the hot rows' queue for up to 1.3 s,
after it has inserted its order. A flip saw writers that were older than 400 ms and waited for no lock of PostgreSQL's, and gave up after 30 s. Where the
orders were only deferred it saw nobody, held the group, and backed off 25 times in 115 s.

## Options

| Option | Verdict |
| --- | --- |
| Hold until the queue has drained | 1.3 s of hold and a failover pass the 2 s of P5. Not built. |
| Narrow the group's door beforehand, so that orders wait outside it | It fails nobody, but the router cannot tell at an order's first statement that it will queue. Every other writer of the group would wait too. [Built later](locking-checkouts.md#refusals), for queues that the row can serve. |
| Shorten the queue's patience while a flip waits | Refused clients come straight back, so the stores would do several times the work for as long as that lasts. Not built. |
| Let open orders cross the flip | [Weighed before](rush.md#flips), and too large for this. |
| **Refuse the waiters, once, in the hold** | Chosen. The queue was refusing two orders in seven anyway. |

A flip must fail nobody in a cluster that keeps up. So a router calls it a crowd only if long waits keep ending, which rules out a backlog behind one slow
client, and the queue has refused someone in the last 5 s or the waits have stood for 10 s. It notes that in the owner's store, because the mover cannot
tell a queueing transaction from a slow one.

## Measurements

Six runs on an idle machine with 32 cores, with three nodes for each store. Each has three moves, five flips and three finishes under that load.
In the last three, a waiter that is refused as it arrives no longer asks the queue, and twelve more clients timed their own waits for the two hottest rows.

| | First three runs | Last three |
| --- | --- | --- |
| Commands that failed | None | None |
| Attempts for each of the 15 flips | 1 | 1 |
| Stall of `orders`, `inventory`, `billing`, ms | 170-186, 196-330, 96-109 | 143-157, 195-256, 93-111 |
| Orders placed a second | 241-246 | 242-252 |
| Longest time from `BEGIN` until locked or refused, s | | 1.50-1.66 |

Four other locking checkouts also flipped five times each, in one run with 160 clients on four cores.

On four starved cores a flip still took up to seven attempts, because the transactions that already had their rows needed most of the 400 ms.
I first blamed a grace of 20 ms, in which a free row was granted again. Taking it out did not change that, and was not timed by itself.

## What is left

A queue inside PostgreSQL, as for a row that no key names or a table in `hot_rows.off`, is not refused. Its waiters [give way](bugs/flip-gives-up-beside-a-queue-for-a-row.md) if they can.

## Bursts, and overload that lasts

The refused clients come back together. If no others followed, fewer than 48 were still waiting after 1.3 s, so the queue shed nobody, and the last waited its full turn.
With 100 clients that hold the row for 20 ms, 11 of 15 runs had a statement of over 2 s. I first took the test for wrong, since one PostgreSQL needs as long for that queue.
A second reader disagreed: the flip makes the burst. A crowd is now marked when it forms. That also refuses the tail of any other burst that takes over 1.3 s to clear.

A refusal after 1.3 s ties up a connection of the application's for that long. So a row that has been refusing for 2 s keeps a line of 250 ms, and refuses the rest after 50 ms.
In the simulation the row stays as busy as before. Starting after 1 s refused 20% of the lockers of a 5 s sale, against 13% with no quick refusals, since a backlog that a short sale leaves would have cleared.
