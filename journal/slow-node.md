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

## A primary that stutters

A machine that woke for 5 ms at a time was never replaced. Each waking was a sign of life, and its late answers were excused, since its supervisor called itself slow, as under overload.

| Option | Verdict |
| --- | --- |
| Add up the silences | Not built. An overloaded primary has them too, and its successor would get the same load. |
| The primary resigns when it sees a second standstill | Not built. It sees that one only as it ends, which is a whole pause later than its standbys could. |
| **The primary says whether it has just stood still, and its standbys give it 300 ms to answer otherwise** | Chosen. A thread that is late, and has not waited for a CPU, has stood still. The kernel counts that wait in `schedstat`. |

**Wrong guess.** The sleep was first timed in Go. Beside 20 busy goroutines on one processor that saw standstills, since the wait for Go's scheduler is none for a CPU. Timed in C, it saw none.

**A machine that loses half its time still serves.** With random pauses and runs of up to 120 or 200 ms each, no pause passed 0.25 s, yet it was replaced in four of four runs of 15 s: most questions
fall into a pause. So a later standstill counts only if the machine has run for under a quarter of its length since the last. Then it was replaced in none of eight. No test in CI covers that.
A real stutter is replaced as before, in 1.2-1.4 s. On saturated cores that took 2.1 and 2.3 s, against 1.9 s in one run before.

The model is unchanged, since it lets any node start a term at any time.

Milliseconds from the first pause until a lease on another primary, the worst of four faults (`BenchmarkFailover/machine_stutters`, on four cores of a busy machine, at about 5,000 writes a second).
Before is one fault each, given 12 s.

| Each pause, ms | Before | With 700 ms of patience | With 300 ms | And timed in C |
| --- | --- | --- | --- | --- |
| 120 | Replaced | 1,552 | 1,343 | 1,373 |
| 200 | Not replaced | 1,676 | 1,439 | 1,258 |
| 300 | Not replaced | 1,436 | 1,703 | 1,420 |
| 450 | Replaced after about 10 s | 1,296 | 1,315 | 1,279 |
| 570 | Not replaced | 1,414 | 1,416 | 1,426 |

One long pause takes 821 ms. `BenchmarkOverload` had no election in two minutes on two cores, with the 700 ms. I did not trace the 1,703.

**What stands in the way:** a router can renew its lease in a waking, so the promotion must wait 660 ms from the last one before the seal. After a first pause of 570 ms that is 1.35 s at best,
and a flip's own 0.5 s then leaves P5 no slack. Going below that takes routers that give their leases up when a successor asks.

## Every disk is slow

At 100 ms a flush the store serves. `status` now names the disks, once no heartbeat has been brisk for 3 s and a flush has spanned two readings, and `CleaveSlowDisk` fires.

From 200 ms it still serves little. A renewal waits for up to two flushes on the primary and two on a standby, so it takes 400-800 ms of a lease of 600.

| Option | Verdict |
| --- | --- |
| A longer lease while the disks are slow | The voters must know its length, and it is a flush that would tell them. |
| Count the lease from a reading of the primary's flushed position, once a standby has received more | It halves the wait, which is enough at 200 ms and not at 400. |
| Leases with no disk: the row is written without a wait, and the standbys' supervisors promise the primary's to back nobody for 660 ms | It would be whole. It changes the lease's model and the failover's, and what `replicated` in a renewal proves. Not built. |

## A primary that is lost at peak load

Not solved. The nodes' own share is 0.8 s on four cores under writers that never pause (above), so the rest of a stall of 2-9 s comes after the promotion. That was not measured again.
