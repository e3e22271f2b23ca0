# What limits a sale day?

**Problem.** The aims were a p99 of 100 ms through a whole split for a sale day of 5,000 orders/s, for one of 2,500 at a round trip of 1 ms, and for the sample shop at 10,000.
A flip was to stall for 50 ms at that round trip. **All four are missed.** The day holds at 1,000 and nearly at 2,000, and the shop at 5,000.

The figures are from a virtual machine with 32 cores, and 768 clients. Variants were switched in turn under one running load, in three or four windows of 1.3-1.8 s each.
A pair such as 44/80 is the orders' median and p99, in ms. The host's speed changed twofold within an hour, so compare only figures of one row or one table.

## The roofline

**The machine is full when 18-20 of its cores are busy.** In an overload each of the 32 was busy for 40-70% of the time, while tasks waited for a core for 35-39% of it.
We take the gap for the time that a sleeping virtual core needs to wake, though we could not measure that from inside. So an order costs its wake-ups, more than its instructions.

| Busy cores, after the split | Clients | Routers | Coordinator | Primaries | Standbys | All |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 orders/s, with the day's reads | 2.4 | 5.8 | 1.6 | 6.9 | 1.2 | 17.6 |
| 6,000 orders/s alone | 2.7 | 6.6 | 2.1 | 5.8 | 1.4 | 18.5 |

A day of 5,000 is 56,000 statements a second. A bare proxy and pgbench would need about 5 cores for those, and hand-made batches with their standbys 1.3 ([company](company.md)).
So the aim is within the hardware, but it takes five thirds of the traffic that fills the machine now. A copy adds about a core, and the mover itself never had over 0.4.

**The hot row is the second limit.** A batch has it for 5.5 ms, of which a replicated write is 3.3. An amendment or a restock has it to itself for several round trips and a commit, and a batch that names its row waits.

| The day at 3,000/s, split; one window of 4 s each | Orders |
| --- | --- |
| All of it | 80/183 |
| Without order pages | 82/211 |
| Without product pages | 48/105 |
| Without amendments and restocks | 42/98 |
| Orders alone | 32/83 |

With all of it a batch waited 17 ms for its turn, against 2-3 without amendments and restocks. On a slower host it waited 30-70, and the day fell seconds behind. At a round trip of 1 ms and 1,000/s it waited 30.
So the two limits multiply: a full machine lengthens each of a [guest's](guests.md) trips.

**The clients are the third.** Each pgbench connection has arrivals of its own, so an order waits behind that connection's last. At 5,000/s, orders of 45 ms keep a connection busy
for a third of the time, and such a queue's p99 is about three times its service. The aim thus needs orders of 30 ms on a full machine, with nothing left for flips.
An order has four or five replicated writes in a row, which are 13-17 ms of that.

**A flip lasts as long as its slowest open order.** At 3,000/s with no guests, five stalls took 85-137 ms, of which 49-79 were that wait and 13-18 the drain.
At a round trip of 1 ms the floor is about 65 ms: an order's 20 round trips, four replicated writes of the mover's and two of a router's, and the relay's batch. Only orders that live through a flip would get under it
([foretold-flips](foretold-flips.md) says why they do not).

## What was kept

| Change | Gain by itself | Cost |
| --- | --- | --- |
| One drain behind the fence, which ends before its snapshot is given up. A batch beside the fence had been followed by an empty one, with its own replicated write. | Fence and drain at 1 ms and 1,000/s, four flips each in turn: from 41, 35, 45, 40 ms to 28, 28, 26, 30. The host was starved, and the whole stalls were 178-189 and 133-184. | The batch no longer overlaps the fence. |
| A table's heat is read without a lock. | At 5,000/s, 31 of a router's 384 sessions were waiting for that lock. It is in no later sample. Not timed by itself. | |

[Tallies](tally.md) took the order pages' cuts away. With all of that, the day at 1,500/s had a p99 of 111, 65 and 66 ms through a whole split. It had 161 in one run at 2,500, and in one at 1,000 with a round trip of 1 ms.
The shop had 63 and 64 ms at 5,000/s. Nothing failed. No earlier version ran beside these.

## What lost

| Option | Result |
| --- | --- |
| A shuttle only reads the ceilings, and those who were shown an id share one replicated write for each: `experiments/order-cost/shared-keeping.patch` | At 3,000/s, 46-55/101-139 for 44-52/80-116. At 6,000, 75-93/174-190 for 58-74/138-161, and 0.7 cores more. |
| Tickets draw in the same trip as the batch ahead of them, with no gap: `prompt-tickets.patch` beside it | At 3,000/s, 48-65/124-179 for the same. At 6,000, no difference. |
| Batches 13 ms apart, unless 99 members wait | With no guests, 44-52/88-129 for 47-72/124-176. With them, on a slow host, 13 and 17 ms gained nothing, since batches are then 20 ms apart anyway. It costs a small sale 2.5 ms an order. |
| A crowd's trips 1 ms apart, or 3.5-4, and not 2 | Within the noise |
| No gaps for 256 clients that never pause | 4,600-5,400 orders/s, for 4,900-5,800. With trips 0.9 ms apart and no gap between batches, 5,000-6,100. So the gaps do not lower that peak. |
| Cores of their own for the routers, the coordinator and the standbys, in four layouts | The same 17-19 busy cores, and no gain that the noise would show |
| 12 threads for a router and the coordinator, or 5, and not 8 | 0.8 cores more and 0.2 fewer, and latencies within the noise |
| Four times the heap | Worse: 87-121/280-333 for 68-86/140-187 at 6,000/s. The windows were short, so that includes touching its pages. |

## Wrong guesses

- That fewer replicated writes for ids would pay. A sequence logs every 32nd value, so at these rates most shuttles need one anyway, and apart from the shuttle it wakes a second backend.
- That the twelve idle cores could be had by placing the processes.
- That the relays of three groups were the day's load. It fell behind with no move under way too.
