# A primary that is slow, and not dead

## Problem

A lease lasts 600 ms from before its write, and a commit waits for up to two flushes. So from about 300 ms a flush, no lease ever runs, and the store serves nothing.
Its log still moved, so nobody suspected the primary.

| Option | Verdict |
| --- | --- |
| Serve any statement that came before a renewal was sent, however long that took | Not built. It is sound for reads, and would cover a store whose every disk is slow. But coordinators take a lease that stands still for a lost router. |
| Replace a primary whose commits are slow | A bulk load slows commits too, and would depose one primary after another. |
| Time a flush of the supervisor's own | The log can have a disk to itself. |
| **Replace it if the fault is shown to be its own** | Chosen. |

For a disk, that takes 0.7 s with no heartbeat under 200 ms, a flush that PostgreSQL shows in three readings, and a machine with CPU to spare. A standby joins in only if none of its own
flushes has spanned two. For a network, the primary's answers must take over 150 ms for 0.7 s, while a majority's do not. A node with the same trouble never asks for an election, so nothing flaps.

## Results

The longest wait for a read and for a write, in seconds. One run each, with one client of each kind, on four shared cores.

| A flush takes, ms | Before | After | Elections |
| --- | --- | --- | --- |
| 100 | 0.1, 0.2 | 0.1, 0.2 | 0 |
| 150 | 0.0, 0.3 | 0.6, 0.8 | 1 |
| 200 | 0.2, 0.6 | 0.8, 0.9 | 1 |
| 300 | 3.9, 4.2 | 0.9, 1.2 | 1 |
| 400 | 8.9, 8.9 | 0.7, 0.9 | 1 |
| 650 | Refused after 10 | 0.3, 0.9 | 1 |
| 1,000; 2,000 | 0.5, 1.1 | 0.4, 0.9 | 1 |

With 160 ms to 2 s added to what the primary sends to its standbys, writes stopped for 760-884 ms (`BenchmarkFailover`, two faults at each of six degrees).
The clients' own network was not slowed.

## A stall of 2.9 s at a power loss

`TestPowerLoss` once stalled for 2,063 ms. Its faults gave 2,951 ms on four cores that other work saturated.

| Step | Ends at, ms |
| --- | --- |
| A flip holds the group, and its target's primary dies at the hand-over | 280 |
| The leases run out | 1,000 |
| Promotion, and a standby streams | 1,160 |
| Routers follow, and the flip is finished | 1,430 |
| The first of the held checkouts commits | 2,910 |

The timers kept to their sums. In the last step point reads were slow too, and routers called another store for its silence, so the machine was out of CPU.
I take that to be the [cold backends](stall.md) that all held clients get at once, and did not confirm it. Slower logins might shorten it, and would lengthen a cold start. That is not built.
