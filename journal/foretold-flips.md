# What comes after a flip's stall

## Problem

A p99 of 100 ms lets 600 ms' worth of a minute's orders be slow. The five flips of a sale day spent several times that. At 1,000 orders/s their stalls were only 60-95 ms,
but the slowest order after each took 330-630 ms, and the day's p99 was 262, 326 and 692 ms in three runs of 32 s. So the cost was in what followed the stall.

The method is that of [felt](felt.md): each order's time against the commands, and Go's execution traces for what it waited on. All figures are from 32 virtual cores with
768 clients and no added delay, unless they say otherwise.

## The roofline

An order that arrives as the hold begins waits for the stall, and then needs its own 20-30 ms. So no order need pass 100 ms if the stall is under 70 ms and nothing is cold.
But a flip released a few hundred clients at once into work that nobody had done yet:

| What was cold | Its cost |
| --- | --- |
| A backend, of which each held client had one opened | 11 ms of processor time to log in, and 3 for its first statement |
| Every plan in the old owner, dropped by the fence and again by the old copy's guards | A statement's planning in each backend, twice; also in the stall's own steps |
| The marks that commits across the two stores need | A write, and a wait for every router |
| An order's rehearsal and batch, written and planned for the new placement | 14-30 ms in each connection |
| The held joins and amendments, which shut the gates and took the hot row one after another | Each kept every order waiting. |

## Choice

**The mover foretells the flip** (`cleave.imminent`) while nobody waits. Routers see that with the store's state, and work out the placement that will follow.
They make its marks, read its definitions, open its connections, and have the follower plan their orders' scripts. None of that is needed for a right answer,
so a flip that is withdrawn leaves only marks that expire.

**The old owner keeps its plans.** The fence dropped them all because it gave `nextval` a guarding body. That body now comes with the foretelling, and asks a flag outside MVCC,
which the fence sets. It stays for a minute, so that the next flip finds it there. The old copy's guards drop only the plans on the group's relations, up to 64 of them.
`models/sequences.pml` checks that no id is given twice, and three broken variants fail it.

**The held orders go first.** A few batches commit them all, so the held joins and holders wait for those, for 150 ms at most, and then follow spread over 200 ms.

**A pool grows slowly while its connections keep coming back:** by one in 50 ms. If none comes back, or a client has waited 250 ms, it grows as before.

The smaller changes: a batch waits for no company during a hold; a lone read of one table goes on until its router yields the group; the relay's last batch runs beside the fence;
and the mover rests for three times the stall, 250 ms at most, before it starts the relay backwards.

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| Plans kept, and more steps rehearsed | An idle flip's stall, on four cores | 26-38 ms | 12-20 |
| Plans kept, slow growth and lone reads | The day at 1,000/s: the fence; the p99. A third run after was spoilt by the host. | 9-17; 262, 326, 692 ms | 6-12; 217, 283 |
| Slow growth alone | The day at 1,500/s, three runs each: backends; orders over 100 ms in the first four flips | 620; 1,490, 1,050, 680 | 475; 640, 560, 680 |
| Orders first, and scripts planned ahead | The day at 1,500/s, one traced run each: orders over 100 ms in each of those flips | 681, 445, 382, 333 | 113, 54, 4, 64 |
| | Their slowest order | 237-388 ms | 103-156 |
| | From the flip to the end of the first orders | 80-150 ms | 20-60 |

The stalls of that last run were 41-61 ms. Its fifth flip, which follows a reversal, still made 857 orders slow: the hot row's queue remembered row versions from the store's earlier time as owner.

With that fixed, and with the cheaper joins and orders of the same release, the day at 1,000/s gave this. The runs alternated, and each had the whole split in 32 s.

| In ms, but for the counts | 43e2907 | 556c7d5 |
| --- | --- | --- |
| The orders' p99 | 708, 397, 289 | **77, 69, 84** |
| Orders over 100 ms, of about 30,000 | 5,882, 2,774, 2,122 | 89, 38, 178 |
| The slowest order | 1,172, 796, 614 | 134, 133, 189 |
| The 15 stalls | 59-94 | 47-64 |
| The p99 during each flip's command | 198-1,080 | 77-162 |
| The p99 of the cold start | 131-146 | 101-104 |
| The p99 in the quiet second before the split | 29-34 | 38-46 |
| The p99 after the split, where it had ended | 165, 149 | 46-50 |
| An order page's p99 | 312-522 | 229-252 |
| Backends at the end | 568-704 | 382-389 |

The host was short of processor time in the first run of 43e2907.

The costs:

- A join or a holder that meets a flip in a sale may take 350 ms longer.
- From the foretelling until a minute after the flip, `nextval` is dearer in the old owner, and a `COPY` that fills a `serial` column there stores one row at a time.
- A pool that really needs many more connections gets them up to 250 ms later.

## What is still missed

**The stall at a round trip of 1 ms is 58-92 ms, and the aim was 50.** That is `blind-guarded` at 80 orders/s on four busy cores, where it was 138-224. Awaiting the open orders takes 19-43 ms,
the drain 17-26, and the other four steps mostly 4-7 each.

A flip and the cold start were to be at most 50 ms over the steady p99 of 48. Seven of the 15 flips were further above it, and the cold start was by 53-56 ms.

At 2,000 orders/s the day was short of processor time while three relays ran, and its p99 was 411 ms.

Setting up the move of `inventory` made about 100 orders slow. New triggers drop their tables' plans, which cannot be helped. And each step of a join waited 35 ms for a catalog that had changed
only a key's stand-in, since under `REPEATABLE READ` a store cannot tell that from a migration. That wait is gone, and at 1,000/s the move now makes 0-2 orders slow.

| Option | Why it was not built |
| --- | --- |
| Deferred orders live through the flip, and only their batch is held | Tickets and amendments must drain anyway, and they queue for the hot row behind orders. One that the flip waits for would then wait for one that waits for the flip. |
| A hold in two stages, which stops the long transactions first | It would gain 8-15 ms, for a guess at each transaction's length. |
| No durable write in a last drain that finds nothing | It would gain two round trips. But that write is what shows that the relay has not read a deposed primary. |

## Wrong guesses

- I took the dropped plans for the main cost. Keeping them halved an idle stall, and hardly changed what followed a busy one.
- Slow growth had lost on four saturated cores. That was noise, or true only there: on 32 it wins.
- I expected the slow orders to be waiting for the stores. Many were waiting for the few joins and holders that had been released with them.
