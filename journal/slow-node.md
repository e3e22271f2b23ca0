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

From 200 ms it served little. A renewal waits for up to two flushes on the primary and two on a standby, so it takes 400-800 ms of a lease of 600.

| Option | Verdict |
| --- | --- |
| Count the lease from a reading of the primary's flushed position, once a standby has received more | It halves the wait, which is enough at 200 ms and not at 400. |
| Leases with no disk: the standbys' supervisors promise the primary's to back nobody for 660 ms | Not built. It changes the failover's model, and what `replicated` in a renewal proves. |
| **A lease of 4 s while the disks are slow** | Chosen. It had been rejected because the voters must know its length. But only the winner must, and it has every replicated row. |

The primary's supervisor writes a row once no heartbeat has been brisk for 0.7 s and two nodes have each just slept through two flushes in a row of 100 ms or more. With one slow disk it waits 3 s, so that a lame primary is replaced first.
A renewal that finds the row gives a long lease. Whoever waits a lease out looks for it too: an announcer in its `DELETE`, and a new primary behind the door that it shuts to raise sequences.
No row is written while an older router or node may be at work, since that would not wait. `models/stretch.pml` has the argument.

The longest wait for a write at 400 ms a flush, in one run each on busy cores. A write itself takes 1.2 s.

| | Wait, s | Writes in 21 s |
| --- | --- | --- |
| Before | 21 | 0 |
| The row after 1.4 s, and a renewal that has seen it twice | 5.6 | 14 |
| After 0.7 s, and a renewal reads it before its commit | 3.6 | 15 |

That last figure was a lucky one. In nine runs the row showed after 1.6-2.0 s, because it waited for the slow disks itself, and the wait was 4.4-5.2 s. It need not: a renewal that has
seen it commits later in the same log. Now it shows after 1.1-1.2 s, and the wait is 3.6-4.8 s. That also paid for asking for two slow flushes, since
[one stall was enough](bugs/brief-stall-of-the-disks-slows-a-failover.md). With three it was 4.0-5.2 s again.

The price is a failover of 5 s, and a wait of 4.4 s for a lost router, from then until 7.4 s after the disks have recovered. External stores have no supervisor, and keep short leases.

## A primary that is lost at peak load

Stalls of 2-9 s had been seen, and not traced. So the pooled sale day lost one primary after another, on 20 cores that nothing else used, with four stores of three nodes.
Each row is one fault. Times are seconds after it, and an order's counts from when it was due.

| Orders/s | Cores busy | Primary | Sealed | Promoted | Routers follow | Slowest order | None over 0.5 s from |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 59% | orders, paused | 0.70 | 0.77 | 0.81 | 1.01 | 1.3 |
| 2,000 | 60% | inventory, killed | 0.09 | 0.75 | 0.79 | 1.10 | 1.6 |
| 2,000 | 54% | shared, paused | 0.69 | 0.74 | 0.78 | 0.92 | 1.2 |
| 2,500, data in memory | 75% | billing, paused | 0.70 | 0.78 | 0.82 | 1.32 | 2.9 |
| The same | 70% | inventory, killed | 0.10 | 0.76 | 0.81 | 1.39 | 2.5 |
| The same | 71% | orders, in a reversal, waking for 5 ms after each 550 | 0.89 | 1.30 | 1.36 | 1.77 | 3.1 |

**So P5 holds on cores that are 70-75% busy,** and nothing was changed for that. The wait for leases is 0.66 s of the 0.8. The votes take 20 ms, the promotion 30-50 ms with the raising of sequences,
the other standby's stream 25 ms, and the first renewal 10 ms. No replay was behind. What follows is the backlog, which the spare quarter of the cores clears. Orders that were open in the lost store fail with `40001`, and were not run again.

**A run at 2,600/s with data on disk missed.** Other work kept that disk busy, and the median order took 0.5 s before any fault, on cores that were half idle. The promotions came after 0.72-1.39 s as above,
but the backlog never cleared, and orders took up to 11 s. I take the disk to be the cause, and did not confirm it.

**A stutter in a flip has no slack.** Beside the 1.77 s above, a sale of 200/s that retries its orders had three of 2.01 s. A standby could stop receiving after 300 ms of silence, and go on only when the primary has
run for a while. No waking would then renew a lease, which would save about 0.4 s. It is not built, since an overloaded primary would stall for longer.

**A cold start,** after a restart of the whole split cluster: the slowest order took 0.52 s at 200/s from 64 clients, and 1.63 s at 2,500/s from 768.

## Fifty kills in the mixed day

[That day](mixed-traffic.md#with-lockers-and-sell-outs) ran at 550 transactions a second on seven cores, which were 69% busy on average. The four stores lost their primaries by turns. Every other kill was aimed at a flip's hold,
by looking for it every 5 ms, and struck its source, its target or the first store. The slowest write of all took 1.58 s, and four kills had one over 1.5 s. So P5 held in 50 of 50, and **the half second to spare is just missed**.
Each backlog cleared before the next kill. 59 transactions that were open got `40001`.

Earlier runs at 700 a second, on cores that were 70-85% busy, gave 1.87 s at worst in 22 kills. We traced those.

| Step | Ends, s after the kill |
| --- | --- |
| Routers follow the new primary. The wait for leases is 0.66 of that. | 0.74-0.80 |
| The first statements are answered, on new backends. | 0.8-0.9 |
| All 128 connections share the cores. A holder's commit takes 30-150 ms in place of 5, and the hot row serves few. | 1.2-1.3 |
| The rest of the holders go at 5-10 ms each. | 1.3-1.5 |
| If the product sells out meanwhile, blind updates wait for those holders. | 1.5-1.9 |

With no sell-out, four kills of the orders' store gave 1.32-1.48 s. With sell-outs and no audits they gave 1.50-1.71, so cuts are not the cause. Nothing was changed for it: the floor is the lease, and the rest is spare processor time.

An audit took 2.05 s once, and three transactions in all passed 2 s. By reading, a cut that fails as a primary dies counts as a slow one, and the coordinator then rests for up to 2 s.
