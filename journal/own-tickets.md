# Why did a sale day tip over with a third of its cores idle?

**Problem.** At 4,000-5,000 orders/s a batch waited 9-31 ms for its rows, and the day fell behind ([where-time-goes](where-time-goes.md)).

**Method.** Routers and the coordinator logged the time of each step of every batch, guest and ticket. The groups were split, and the load was the pooled day.
Rules were switched in mid-run, in turn, for 1.5-3 s each. The queue's simulation has the same mix, and ran with its hops two and three times as slow.

## Where the time went

These are means in ms. The first column has 3,000 orders/s on 20 cores, with the amendments of 4,500. The second has 5,000 offered on 32 slower cores, which placed 4,123.

| | Keeping up | Behind |
| --- | --- | --- |
| A ticket waits to be issued | 4.9 | 47 |
| From then until its `COMMIT` | 6 | 29 |
| A member waits for a batch | 4-6 | 29-34 |
| The batch opens and prepares | 4.1 | 17 |
| It waits for its turn | 2.5 | 30 |
| It repeats its members' queries, and decides | 3.1 | 9 |
| It finishes | 1.6 | 6 |
| A guest's stay | 6.9 | 23 |
| Of that: the grant, the client's two round trips, and leaving | 1.4 | 7.5 |
| its two updates | 2.2 | 4.5 |
| its prepare and its decision | 3.3 | 13 |

The first row was the surprise. **Tickets and hidden ids took turns.** A member's hidden ids were drawn as its batch started, so it had to follow every ticket on its rows, and no ticket was issued while it waited.
An order that is shown an id thus waited for one batch to start, and then for the next. A ticket that missed that one cost all behind it a further batch.

## What changed

1. [A member takes a ticket of its own](../internal/hot/queue/hidden.go) while clients take tickets. Each sequence is drawn from for it as soon as the earlier tickets have done so, and later ones need not wait for its batch.
   Nobody has seen those ids, so it gives the ticket up if that is passed, or would spread a slow client's delay, or would keep a batch small.
2. Among guests, one batch is under way, and gets ready during their gap. With two, an order stood through two gaps.
3. Guests begin together. One that comes later waits for the next gap. Those that are behind may follow one another for a quarter of their wait beyond 80 ms, where a gap used to jump to 80 ms.
4. A ticket's first draw waits for no company, since all later members of its rows wait for that ticket.
5. A batch's updates run while its members' queries are repeated, and it locks its rows once. One order in 70 has such a query, so most batches do.

| Simulated p99 of orders that are shown ids, ms | Hops twice as slow | Three times |
| --- | --- | --- |
| Before | 114 | 2,294 |
| 1 | 66 | 802 |
| 2 and 3 | 109 | 2,700 |
| 1-3, if a member gives its ticket up after 50 ms | 63 | 758 |
| **1-3** | **60** | **90** |

| 3,700 orders/s on 20 cores, with the amendments of 4,800 | p50 | p99 of each spell | A ticket's wait |
| --- | --- | --- | --- |
| 5 | 41 | 77, 68, 101, 110 | 6.9 |
| 2, 3 and 5 | 41 | 80, 72, 98, 87 | 6.9 |
| 1, 3 and 5 | 43 | 91, 81, 99, 104 | 1.6 |
| 1-3 and 5 | 42 | 84, 166, 137, 108 | 1.5 |
| **All** | 41 | **70, 82, 80, 69** | 1.5 |

The host's speed drifts, and stalls of the disk fall where they will, so the middle rows cannot be told apart. The fifth change was not timed by itself.

## Two more

With those, a few spells still had members wait 70 ms for a batch, while no step of anyone's was slow. A log of what each waited for showed hot rows being looked at.
A rehearsal that meets a guest's lock asks whether the row is free, and between two batches that meant a look. The row's tickets then missed the batch that was forming, and all later ones with them.
So the row had no batch, and the next such question meant another look.

6. A ticket joins its batch during a look, and only the turn waits for that.
7. A guest is granted its row when the batch ahead gets its turn, and waits in the store for that batch's advisory lock. It saves the decision's way to the coordinator, and the grant's to the router and the store.
   The queue hears the guest's report only after the batch's. A guest with a `lock_timeout` waits in the queue as before.

These have 3,200 orders/s on 20 cores with the amendments of 4,800, in six spells each, while the host was about half as fast as above. Times are in ms.

| | Orders' p50 | p99 of each spell | Amendments' p99 | A batch's wait for its turn |
| --- | --- | --- | --- | --- |
| Without 6 | 106 | 469, 176, 349, 158, 188, 224 | 292 | 7.5 |
| Without 7 | 89 | 400, 201, 223, 115, 121, 172 | 501 | 9.3 |
| **Both** | 84 | **158, 130, 116, 139, 129, 177** | 225 | 6.5 |

A spell inherits the backlog of the one before, which counts against the second row. On a quick host, at a p50 of 31, the seventh change gained nothing.

## What stands in the way

**5,000 orders/s at a p99 of 100 ms is not met.** On the 32 slower cores, changes 1-3 and 5 took the split day from 4,123 to 4,417-4,798 orders/s of 5,000 offered. Those are single runs, and the host withheld more from the first.
With all but the sixth, 4,500 a second had a p99 of 300-570 ms.

There every hop between two processes takes 1.5 ms, and so does a `BEGIN`, which asks no store. By `schedstat`, 21 cores were busy and 25 threads waited in the kernel's run queues, beside 11 idle cores.
A guest's stay has twelve hops and two replicated writes, 19 ms in all, and the hottest row has 30 guests a second. A ticket has eight hops, and each member waits for the slowest ticket ahead.

| Tried, on that machine | Result |
| --- | --- |
| 16 threads for each router, not 8 | The same rate, and twice the wait in the run queues |
| Cores of their own for routers, the coordinator and the stores | Routers waited less and stores more. No gain. |
| Time slices of 0.3 ms, by `sched_setattr` | No gain |
| On 20 cores: no late guests at all, or twice as late ones; half as many looks | Nothing beyond the noise |

| Not built | Would save |
| --- | --- |
| The next batch waits in the store for a guest that is deciding | Three hops of a gap. The batch must then learn from the row whether the guest has committed. |
| A guest's update as a member of the next batch | One replicated write and those hops. An amendment has really written the hot row's store by then, so that would be prepared too. |
| [Log segments made ahead of time](next-segment.md) | A stall of 15 ms, two or three times a second |

## Failures

Every failure in these runs was an amendment that its row refused as overloaded. Cold starts at 4,000 orders/s had up to nine, and a host that withheld a fifth of the time had one. Two causes were found.

- **Guests starved holders**, and a kind's first transactions are holders. Members that have waited 75 ms go to the front of the line when a holder leaves one of their rows, and a guest counted as one.
  So in a slow spell they passed a holder at their other row again and again. A real one waited 3.5 s, with its row's guests and orders behind it. A guest's leaving now promotes nobody.
  In the simulation a holder's longest wait fell from 0.5-1.6 s to 0.2-0.3, and none was refused. **That this ends the failures of a real cold start is not shown.**
- At a stay of 30 ms the hottest row has no time for its 30 guests a second. A gap may now last 250 ms where guests have waited for a second, which took a simulated overload's refusals from 75 to 56.

## Wrong guesses

- That a member should draw all its ids at once. A ticket with a second insert to come then holds up the member, which holds up the next ticket, and each such link takes a client's round trip.
- That its own wait tells a member that a client is slow. On a slow machine all wait that long, gave their tickets up, and brought the turns back.
- That batches and guests would run as the simulation has them. It has no rehearsals, so it lacked the looks of the sixth change.
- That the routers' garbage collector set the pace. `GOGC=800` gained nothing in one run at 3,000 orders/s.
