# What a busy sale waits for around a flip

## Problem

A p99 of 100 ms lets 600 ms' worth of a minute's orders be slow. Even [foretold](foretold-flips.md), the five flips of a sale day spent more than that. **They still do.**

The method was the stores' logs of logins and slow statements, and Go's execution traces, set against each order's time on four shared cores. Those showed causes, and no trustworthy times.
The times below are from 32 cores, with a sale day of 3,000 orders/s on 768 pooled connections.

## What was found

| What orders waited for | Change | Gain by itself |
| --- | --- | --- |
| Each of three processes opened 19 of cleave's own connections at once in each of two stores. One flip had 76 logins. | They are opened one at a time. | As many logins, over the second that the flip's checks take. Not timed. |
| The first call of `keep_draws`, `disturbed_since`, `decide` and the keys' functions in each backend | The warming calls them. | Not timed. It makes the warming of a connection dearer. |
| The old copy was guarded on a new backend, in 45-66 ms with the store's version locked. | The stall's own backend does it. | 15 ms, in one flip |
| [A cut and two batches](bugs/cut-and-two-batches-wait-for-each-other.md), which waited for each other | A batch does not follow one that is undecided. | 120 ms for all orders, about once in a split |
| **A second wave**, when the relay starts backwards | The mover rests for eight stalls, 700 ms at most, and not for three and 250. | See below |

The second wave comes when the mover guards the old copy, takes the guards off the new owner's tables, which drops their warm plans, and starts the relay and a verification.
After 250 ms it met the stall's own backlog.

| Runs in turn | Three stalls | Eight stalls |
| --- | --- | --- |
| Seconds that the cores waited for their host | 127, 24, 4 | 55, 7, 8 |
| The orders' p99, ms | 2,998, 355, 255 | 382, 256, 199 |
| The slowest order, ms | 3,461, 693, 605 | 643, 525, 340 |
| Orders over 100 ms, from 0.4 s before each flip to 1.4 s after | 21,067, 18,091, 10,074 | 22,684, 9,538, 6,844 |
| The last run's worst p90 over 100 ms, in each of the five second waves | 320, 197, 276, 399, 286 | 156, 193, 257, 226, 145 |

The host's share decides more than the change does. But in the three calm runs the wave moved with the rest, and the shorter rest had the calmest host.

The cost: a busy flip's command takes up to 450 ms longer, and so does the wait for the relay backwards.

## What stands in the way

- **The second wave still passes 100 ms, for about 300 ms.** Its four parts were set 600 ms apart, in six flips at 900 orders/s on twelve shared cores. From a median of about 30 ms, the relay's start gave 50-167,
  though it then had a longer backlog; the new owner's guards 31-94; the old copy's 32-87; and the verification 29-62. No part stood out enough to keep them apart for good.
- In those runs a first flip's worst median, 175-310 ms, came 100-300 ms after the stall. That is when the held joins follow, and first span two stores. It is not traced.
- **The wait for open orders** is 34-83 ms of a stall of 65-118. The drain is 11-23, the hand-over 6-9, and the other three steps 1-5 each. Most of the hand-over is three readings of `pg_locks`, at 2 ms each.
- **While any group is captured, the median is 51-118 ms,** against 46-51 after the split. So most slow orders of these runs were near no stall.
- The cold start's slowest order took 326-422 ms.
- The old owner's pools grow just after a first flip, since joins and probes of keys begin there. Only the follower's are filled ahead.

## Wrong guess

That the second wave was the tail of the first. Only p90s by the tenth of a second, under two lengths of rest, told them apart.
