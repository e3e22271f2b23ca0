# Batches on separate machines: where the milliseconds went

[Hot rows](hot-rows.md) tells how whole transactions came to be batched. That work was done on one machine, where the
processor was the limit. This is what happened when the same code first met a network.

## Problem

On separate virtual machines (8-core primaries, 2-core standbys, three routers; a round trip of 2-3 ms through tunnels,
and a replicated commit of 5-7 ms) commit 48ca9da placed 5,000 orders/s only at a p50 of 105 ms and a p99 of 274 ms. No
process used more than a core and a half. A batch of 114 orders took 47 ms, and a step from idle to that rate stalled for 2.5 s.

The machines were shared with other tenants, and their round trip moved by a third from one minute to the next. So the
figures below are single runs of 8-12 s that steered the work. [The careful ones](first-figures.md) came later.

## Steps

| Design | Commit | Most orders/s at any latency | p50, p99 in ms |
| --- | --- | --- | --- |
| One batch prepares while one decides; two flights to the decider | 48ca9da | about 5,000 | 105, 274 at 5,000 |
| Eight prepare side by side; one flight; no notes; each update asserted by itself | not kept apart | 9,000 | 106, 347 at 5,000 (machines disturbed) |
| A row's updates are summed; texts go as digests | c535d1d | 13,000 | 87, 299 at 7,000; a p99 of 90-105 between spikes |
| Inserts as arrays; ids made durable in the background | f196845 | | 76, 113 at 5,000 |
| Parents looked for during `PREPARE` | 8e545aa | | 76, 104 at 5,000; 84, 117 at 7,500 |

**The stand-ins' notes were the first bottleneck, and we had not suspected them.** PostgreSQL flushes its socket at every
notice, so each child row was a packet, through TLS, to a coordinator that already knew the key. A batch now turns the
notes off. The switch is a sequence's `currval` that equals the transaction's id, because a setting could be forged.

We also meant to skip the key's lock when the parent is in the same order. That is wrong in a prepared store: the parent
can be committed and deleted while the child is still prepared and invisible, and only the lock makes the deleter wait.
It is right in the decider, whose rows show first.

**The decider is serial, so its cycle is the fixed cost divided by the idle share.** With 6 ms of round trip and commit,
and 100 µs an order, the cycle is 12 ms at 5,000 orders/s and endless at 10,000. Wait-event samples at 7,000 orders/s,
after summing, put 30% of the time in inserts, 22% in the commit, 9% in the sum, 7% in row locks and 3% in decisions.

| Work in the decider | µs a row, in a loop on one server |
| --- | --- |
| An insert | 1.9 |
| Its native foreign key | 5.1 |
| A stand-in that returns at once | 4.7 |
| An update of a hot row | 16.2 |

To commit in the same flight, the store must check the answers itself. A failed assertion sets a flag and does not raise,
so that one attempt finds every order that has sold out.

## Options that lost

- **Inserts before the lock**, so that they leave the serial part. Their foreign keys take `FOR KEY SHARE` on the hot rows.
  Overlapping batches would hold that for ever, and a new sharer passes a waiting `FOR UPDATE`. Not built.
- **`session_replication_role = replica` in the decider**, to skip both kinds of trigger. Each change of it empties the plan
  cache, and clients' statements should not run without their constraints. Not built.
- **Two decider flights at once**, the second waiting in the store. One disturbed run was inconclusive. On paper it trades
  the round trip for a wait behind the first, and gains only near saturation.
- **Acknowledging before `COMMIT PREPARED` is replicated** would save 3 ms, and break P3 for a session without the barrier.
- **Summing by multiplying the parameter.** `available > 0` with five steps of 1 is not `available > 0` with one of 5. So the
  statement tests the condition and the checks at each step, and a test compares it with the steps run one by one.

A second reading then found three wrong answers in this work. Rows were grouped by a name that joined a composite key's
values with spaces, which had been harmless while the name only ordered locks. Once sums used it, `("a b", "c")` and
`("a", "b c")` became one row. And a step kept the `RETURNING` row of an attempt that was rolled back. And a trigger created
while parts were queued fired once for a whole sum. A power loss on real machines found a fourth: with the commit in the same flight, a batch can be committed while its results are lost.

## A batch could deadlock a client

One checkout in 385,000 got 40P01 although every client locked in the same order. A batch waited 1 ms for a row while it
held another, and a client's own deadlock check fell in that millisecond. A shorter wait only makes it rarer. Now a batch
waits for one row, first, and takes the rest with `SKIP LOCKED`. With `deadlock_timeout = 1` the new test fails the old code at once.

The first form of this had a worse fault. Lanes for held rows took each other's locks for clients', so once a few had
opened they kept each other open, and some orders waited 2-4 s. A cold start at 8,000 orders/s never got out of that, and
placed 1,365. Lanes now take turns inside the process, where PostgreSQL's deadlock check cannot see the wait.

## Spikes

The p99 spikes of 190-470 ms, unexplained on one machine, had at least one cause: a caller that found no idle connection
waited for the one that it had opened, though others came free at once. It now takes the first that comes, and a pool opens
eight at a time.

A long snapshot in the hot store is another. Our own sampler held one for 6 s, and the p50 at 7,000 orders/s crept from
70 to 270 ms as the hot rows' versions piled up, and fell back when it ended. One PostgreSQL has the same weakness.

## What is left

An order of three lines makes eleven round trips to its router and four from there to a store, before its commit. The
commit is five more, three of them replicated. At 2.8 ms a round trip that is 80 ms with no load at all, so the p99 of
100 ms is set by the network, and throughput is not the limit. The barrier before a batch's decision is three round trips
where its `PREPARE` is two; asking the decider about the coordinator's own batches at once would save about 3 ms.

We suspected new log segments of the remaining jitter, since PostgreSQL fills each with zeros while commits wait. With
`wal_init_zero = off` the p99 at 5,000 orders/s was 125 ms, no better. Nor did a roomier heap in the load generator help.

The search itself misled us twice. Its first trial ran on a cold cluster, failed, and became the upper bound: one run reported
982 orders/s from a cluster whose p99 at that rate was 63 ms. It now warms the cluster first, for both sides.

The rehearsal found one more fault. A coordinator that woke from a pause held thousands of parts that their routers had
aborted, and the decider refuses a batch with such a part without naming it. Halving batches to find each took over 13 s.
A part is now dropped once its router's connection is gone. In a test with 60 such parts, 60 batches ran again before.
