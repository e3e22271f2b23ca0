# How do a crowd's orders share their trips and batches?

**Problem.** A batched order cost about 1,900 µs of CPU at full load ([order-costs](order-costs.md)), and 11,000 at 1,000 orders/s, where a batch had 3.5 members and most trips one passenger.
The aims were 700 µs and 14 round trips for an order, and 10,000 orders/s through a split at a p99 of 100 ms. **All three are missed.**

The figures are from `experiments/order-cost/cpu.py`, on a virtual machine with 32 cores and a split cluster. Each is one window of 2.5 s. The variants were switched
on one running cluster, one after another, and two windows of one variant differ by about 3%. *The day* is the sale day's mix of three checkouts through pgbench, without its other traffic.

## The roofline

| µs for an order of the sample shop | At 12,000/s | Floor | Why |
| --- | --- | --- | --- |
| Routers | 823 | 320 | Nine statements, at the 36 µs of a bare proxy. System calls and the scheduler are 38% of a router's time. |
| Primaries | 386 | 170 | 145 for hand-made batches, and the rehearsal that draws the order's id |
| Coordinator | 226 | 70 | Two calls, at the same 36 µs |
| Standbys | 105 | 100 | They replay every row twice. |
| All | 1,549 | 660 | |

So 700 µs would leave nothing for deferring itself. Above the floor the profiles are flat: apart from system calls and the encoding of requests, no line of a router has over 1%.
The same work is far dearer on a core that has just been woken. A router spends 1,025 µs on the day's order at 7,800/s, and 2,260 at 1,000/s.
The day costs about 6 cores plus 2.1 ms for an order, and the first part shrinks as the machine fills.

By reading the code, an order of nine statements takes about 20 round trips, counting one more for each replicated write. Its own are nine, its first rehearsal two, its claim one, its updates a half,
the request to commit one, and its batch seven. Fourteen would need ids that are not made durable before they are shown, and an answer at the decision. Each breaks a promise.

## What was changed

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A crowd's trips of one kind leave 2 ms apart: rehearsals, looks for parents, scouts and tickets' draws. | From 1 to 3 ms, with the joint below: 4,266 to 3,962 µs for the day at 4,000/s, and 2,096 to 2,001 for the shop at 8,000/s | About 1 ms for each trip |
| Its batches start 8 ms apart, unless 32 members wait. | At 10 ms, 1-4% at those rates. With the first row, 11,137 to 7,749 µs at 1,000/s, which frees three cores. | With the first row at 1,000/s, the median rose from 22 to 31 ms and the p99 from 35 to 54. |
| Like rehearsals in one pipeline are one execution, a *joint*. | The shop's `orders` store: 294 to 264 µs. None that shows for the day. | A second plan |
| A batch takes a whole chain of tickets. The line is not in the order of their ids, so each link had waited for a batch of its own. | `blind-orm` on four cores, with the gaps shortened to their present size too: the queue took 12 ms and not 62, and the p99 fell from 956 to 376 ms. | |
| An insert that returns plain columns is echoed too, and the coordinator makes a ticket's ids durable in all their stores at once. | `blind-orm` saves up to two rehearsals, two readings of ceilings and one replicated write. Not timed by itself. | |
| A bare `nextval` rides with the rehearsals, and an update whose answer waits for its batch makes no id durable. | `blind-one-flight` had half of `blind-guarded`'s rate. With 256 clients it had 0.85-1.03 of it. | |
| A `SELECT` of only `currval` or `lastval` leaves an update deferred, since the router answers it. | A checkout that asks so, on four cores with stores of one node: 381 and 397 orders/s, from 172 and 187 | |
| Rehearsals are planned once and not six times, never as a scan, and keep to a few connections. | Not timed by itself | |

Nobody waits for company while it has a row or a connection, or while a flip waits for it.

A joint's parameters are the rows of a `VALUES` list, and the rehearsal is a lateral subquery. So PostgreSQL reads each value by its own type and format. Arrays would have
had the router know each type's array and base. If a joint fails, its passengers go again one by one, and each gets its own error.

## What lost

| Option | Result |
| --- | --- |
| Batches 10 ms apart, however many wait | 256 clients with no pause placed 6,765 orders/s, and 7,821 with no such gap and trips 1 ms apart. |
| Gaps of 5 and 20 ms | 8% less CPU at 4,000/s, and a p99 of 258 ms for 101. That was before a batch took whole chains. |
| Gaps that grow with a trip's time: `experiments/order-cost/stretched-gaps.patch` | 2-5% less CPU, and no more orders. It would lengthen the waits just after a stall. |
| A commit's rows packed by hand: `packed-rows.patch` beside it | 32 to 21 µs for a request, which is under 1% of an order, for 130 lines |
| Fewer threads: five for a router and three for the coordinator, in place of eight | 2-4% less CPU, and the shop at 9,000/s fell behind. Three and two save 10% at 1,500/s. |
| Profile-guided optimization; huge pages for the heap; four times the heap | One router had it and its twin had not, on four cores. None gained over 1%. |
| A new primary raises its sequences, so that shown ids need no replicated write | Not built. It would save up to three of those for an order, but a direct client can draw first. |
| A cache of parents, or of privileges for longer than a transaction | Not built. Either moves an error from its statement to the commit. |

## What limits it

After the split the shop holds 10,000 orders/s at a p99 of 87 ms, on 17 cores beside its own clients. The machine gives about 20, so a copy or the backlog of a flip finds little to spare.
`make bench ARGS="--rate 8000 --pause 1s"` had a p99 of 95-356 ms in its steps, and 26% of its orders took over 100 ms. At 10,000 its steps had 148-707 ms, and its longest stall was 0.6 s, where it had been 8 s behind.
No order failed. Each ran once.

## Wrong guesses

- That starting a rehearsal was most of an order. It is dear only as a backend's first work after a sleep, so the second in a pipeline already cost little.
- That pacing batches is harmless. It halved `blind-orm`, and that is how the chains of tickets were found.
