# The flip

## Problem

Authority must pass between two stores with no write lost, in a stall that users do not notice, and within two seconds
whatever dies. A dead mover's lock in etcd lasts three seconds, so no successor can keep that bound.

## Choice

Each step is one SQL function call, a compare-and-set in one store. The routers, which are the ones waiting, finish or undo
a flip after 750 ms. The mover gives up at 700 ms so that the two rarely race, though a race is safe. The limit was first a
second, but a primary can fall silent at the very end of a stall, and the failover then adds a second of its own. It is now
[500 ms](slack.md), and the 600 ms below is 400.

A pure state machine (`internal/move/cutover/machine.go`) decides when to start and when to give up. It times a real drain just
before the stall instead of trusting a lag figure, which may be old. It looks for old writers first, so a long transaction
costs at most one short stall and is then waited for by name. Dead routers' leases are waited out beforehand too.

A job in etcd says only what the operator wants. Who owns the group is always read from the stores, and the leg *after* a flip
answers the request. So the path that recovers from a crash is the path that every flip takes.

## An epoch is not enough

Backing off from `holding` keeps the epoch, and `fenced` looks the same in every attempt. A mover that drained, slept through
a reopening, and woke during another mover's fence could hand over without the writes in between. The steps now carry the
attempt. `models/flip.pml` with `BROKEN` drops that check, and spin finds the lost write at depth 23.

## An old writer is not always a slow one

Under a flash sale that saturated one store (96 connections a load, 500 orders/s offered, about 260 served), a flip never
began. Writers queued for the hot rows, so one of them was always older than the limit. But such a writer is old because others
keep coming, and a hold stops them. The flip now waits only for a writer that is old and not waiting for a lock, in two
looks 100 ms apart. The second look passes over the writer whose turn has just come.

The price is that a writer stuck behind a long transaction outside the group is not named, and costs a stall of up to
600 ms every few seconds. A queue that takes longer than 600 ms to empty still keeps the flip out.

## Measurements

`BenchmarkFlip` in `internal/move/mover`: 140 tables with a sequence each, two stores of three nodes, two routers, eight clients
inserting ten rows a statement into tables drawn from a Zipf distribution. Every run ends by verifying the copies and the row
count, and no client saw an error. The 32-core machine was shared and heavily overloaded throughout. A client's stall is its
slowest write during the command; "quiet" is the same figure for 300 ms without a flip. Times are median / worst, in ms.

| Flips | Load average | Data on | Rows/s | Mover's stall | Clients' stall | Quiet |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 200-210 | disk | 4,233 | 195 / 224 | 216 / 292 | 32 / 36 |
| 10 | 170-180 | memory | 29,897 | 75 / 105 | 93 / 186 | 15 / 34 |
| 50 | 88-163 | disk | 10,898 | 98 / 186 | 123 / 249 | 23 / 67 |
| 40 (the trial below) | 79-139 | disk | 16,638 | 63 / 118 | 77 / 159 | 16 / 49 |

None of these meets a worst case of 100 ms, and none reached 55,000 writes a second. The drain is about half of each
stall. A typical one: hold 3, routers 11, fence 3, drain 31, hand-over 8, take-over 10 ms.

The drain may first wait for a background batch, so pausing the relay from the measurement on looked like a saving.
Alternating the two in one run (`experiments/flip/pause-relay.patch`, 20 flips each) gave a median of 68 ms (51-118) paused
against 60 ms (49-85) running. The background batch seems to do useful work while the routers settle, so it stays.

Under faults, in `internal/move/mover`'s tests and with the limit still at a second, the slowest write of four clients was:

| Fault | Slowest write | Client errors |
| --- | --- | --- |
| The only mover killed or paused after each of eight steps | 1.02-1.18 s | 0 |
| Either store's primary killed before or after the hand-over | 1.20-1.51 s | 0 |
| A transaction left open on the group | 0.26 s | 0 |

Those runs had up to eight clusters going at once. With all 21 at once and a load average of 200, every answer was still
right, but the slowest writes took up to 3.3 s with a fault and 3.4 s without one, and one lost primary cost six client
errors. The two-second bound needs processes that get the CPU.

## On quiet machines

The same benchmark now offers 55,000 rows a second from 48 clients. The separate machines were four virtual ones, about 2 ms
apart through tunnels. One run each, on a new cluster. Times are median / worst, in ms.

| Setting | Build | Flips | Mover's stall | Clients' stall |
| --- | --- | --- | --- | --- |
| Separate, 140 tables | Before | 10, cut off | 194 / 219 | |
| | After | 50 | 96 / 121 | 153 / 227 |
| Separate, flash sale at 300 orders/s | Before | 12 | 116 / 137 | 175 / 314 |
| | After | 12 | 89 / 107 | 145 / 200 |
| One 32-core machine, 140 tables | Before | 12 | 70 / 94 | 146 / 157 (125 with no flip) |
| | After | 50 | 62 / 107 | 108 / 158 (39 with no flip) |

The builds differ by four changes, which were not timed one by one:

- A batch cost a round trip for each table, eight at a time. Each worker now sends all its tables in one message to each store.
- The write that vouches for the snapshot runs beside the read of the outbox, and the check of the target beside the snapshot.
- The fence commits without waiting. If it is lost the hand-over finds no fence, and the hand-over's commit covers it.
- Routers open connections to the follower in advance. The 314 ms was the first flip, to a store that they had never used.

On one machine, where a round trip is nearly free, the mover's stall hardly changed. The drain there is 45-70 ms for a few
thousand rows. The guess is that each flip starts a new stream, whose backends have not yet opened most of the 140 tables.

Starting no batch between a flip's two drains was tried again (afd141a), now that a batch costs about the same whatever its
size. The median drain was 44 ms against 43 ms, so it was taken out. The "After" rows with 140 tables had it.

## A backlog that never ended

The first two runs with three minutes of backlog had not flipped when they were cut off, about 90 s later. A waiting flip asks for a drain every second, and gives up on it
after a second, but the drain stayed in the queue. Each then scanned an outbox of ten million entries, which took longer than
a second, and the trim that would have emptied it stood behind them all. A drain whose caller has gone is now skipped.

The estimate was wrong too. It was twice the time since the last batch, so after that pause it said over six minutes,
and grew. It now extends the pace of the running batch. With both changes it first said 69 s, and the flip came after 34 s.

## A flip behind a backlog

On four separate machines, with 140 tables at 41,200 rows/s, a flip was asked for after the move had been paused for three minutes. It first estimated
69 s and went through in 34 s, and stalled nobody meanwhile. Its slowest client took 115 ms, against 88 ms with no flip. In the runs that
[the docs](earlier-figures.md#flips) give, the bottleneck was the last drain.

## Fifty flips of 140 tables, with 0.1.0

[The benchmarks](earlier-figures.md#flips) have their stalls. The stores had three nodes. On the separate machines 55,000 rows a second were offered, and
39,600 written. With no flip, the slowest client waited 39 ms on the one machine and 30 ms on the separate ones.
