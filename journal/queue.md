# How do batches keep their pace through a cold start, a schema change and a flip?

All figures are from single runs on 18 machines, whose round trip was 2.6 ms idle and nearly 4 under load. Runs of the same build
differed by 20% in their median, so only the times of single stages say what a change gained.

## One queue

At 9a54f80 each router chose by itself between a fast path and one 50-100 times slower, and the slow transactions crowded inside PostgreSQL,
where they kept the batches from their rows. Now all wait in one [pure state machine](../internal/hot/queue/queue.go), which is no lock:
the store checks every answer. A queue that owned the rows' values would save the rehearsal of each update. It was not built, because a direct
client, a failover or a second coordinator could then give a wrong answer and not just a slow one.

The first whole splits had a p99 of 744 ms at 3,000/s (64ba1ec), and of 970, 1,244, 1,615 and 5,944 ms at 5,000/s (6408ec1, cfd2d8f, 59c1e42 and
347475c). The last two broke P5. Eight other virtual machines of the same cluster ran tests meanwhile. [The next entry](rush.md) has what mended that.

## A batch's stages

| Stage, ms | At first | After | Change |
| --- | --- | --- | --- |
| Queue, for its first member | 10.3 | 9.1 | |
| Open | 6.9 | 5.0 | None; the load was lower |
| Prepare | 17.2 | 9.1 | Its barrier waited 12.8 ms for the service's own earlier batches. It now skips them (0.6 ms), and [order.go](../internal/hot/batch/order.go) orders them. |
| Wait for its turn | 6.0 | 2.9 | Batches started at exactly the pace of the serial step, a queue at 100% load. They now start at 9/8 of it. |
| Decide | 9.2 | 7.8 | None |
| Finish | 18.6 | 7.8 | It waited in the coordinator for the previous `COMMIT PREPARED`. It now waits in the store, on that part's advisory lock. |
| A commit, as its router sees it | 69 | 43 | |

The first column is `blind-guarded` at 5,000/s, and the second the shop at 4,000/s.

## Stalls

A router dumped its goroutines whenever no order had committed for 50 ms. That found what reading had not.

| When | Where the orders waited | Change | Longest stall, ms |
| --- | --- | --- | --- |
| A new catalog | 900 sessions each had their ten statements described again. Each that missed the plan cache made its own plan, and its own rehearsal. Definitions were read on new backends, at 40 ms each. | Descriptions and plans are shared, and definitions take turns on one warm connection. | 315-490 to 130-240 |
| A flip | After the hold: new backends for rehearsals (60 ms) and batches (50 ms), and marks (30-60 ms) | The follower is warmed and marked while it follows. | 300-500 to 215-350 |
| A cold start | The one description that all needed queued for 875 ms behind 190 connections being opened. | Brief uses go first in a pool. | 1,000-1,200 to 670-1,060 |

What remains of a flip is the drain of open orders (one order's latency), the hold (60-160 ms), and one more latency before the first new
order commits. Orders that have only deferred hold nothing in a store, so they could cross a flip, if their rows could be checked
against the other store's definition. [A closer look](rush.md#flips) found that this would gain little.

## Two collapses that only separate machines showed

Checkouts that are shown ids after their update ran at 7-70 orders/s on the rig, and well on one machine.

**A livelock.** Logging every refusal showed 90 batches failing a second, and none committing. When one fails, those behind it must too,
since their ids are later. Its members went at once into a new batch, with newcomers, whose ids were later than those of the doomed batches'
members. So that one failed as well, for ever. It takes a steady stream and several batches under way. A lane now drains before it starts again.

**A cliff.** A sale begins with a few orders that lock rows before anyone knows that they are hot. The queue took them for persistent
foreigners and denied tickets, so hundreds turned holders, at 40 a second. The same few wasted their tickets, which taught the router to
shun tickets for their whole kind. Tickets now wait up to 2 s for a row to calm, and an order that began before the sale takes none.

With these, `blind-orm` went from 20 to 1,671 orders/s over a cold 9 s at 2,500 offered, and `blind-reads-after` from 52 to 1,024. They were not
measured apart. A third cause was that a table, once written by any rival, counted as such for ever; that now lasts 2 s.

Forgetting had a price. After a pause, a checkout that reads a row and then overwrites it took tickets again, and its first wave failed
(7 of 32). Keeping the old knowledge would bring the cliff back, so each query now remembers whether its own transactions overwrite it.

## Holders

Nothing here makes a holder faster than at 9a54f80: it is only served in order. [Holders](holders.md) has what came next.

## Wrong guesses

- That preparing each statement anew, one after another, was the stall at a new catalog. That is 40 ms of it.
- That the first collapse was the second. Fixing the cliff changed nothing until the livelock was found.
- That the demo's `40001`s for want of the first store's time were deferring transactions'. They were ordinary ones at the first flip, which chose
  their clock while there was one store, and then ran their first statement in another. With that mended, the demo passed four runs of four, after none of seven.
