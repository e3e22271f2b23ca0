# Does the queue of hot rows keep an update a mutex?

The [queue](../internal/hot/queue/queue.go) orders deferred updates with tickets, so that ids and reads follow each row's order.
Its races need a slow hop at the wrong moment, which a cluster test seldom meets. So the real `Queue` runs in a seeded simulation,
with a store that knows nothing of tickets and judges each commit. `go test ./internal/hot/queue -seed N -seeds M` tries more seeds.

[A Spin model](../models/queue.pml) covers every interleaving, but only for the ids on one row (420,000 states). Every fault below
lies outside it: each needs a holder, a second row or a lock that leaves no version.

## Wrong answers in the first version

They were found by reading, and the simulation and the transcripts now hold the fixes.

| Fault | Fix |
| --- | --- |
| Ids reserved under one row were used under a second, after a holder or a foreigner had committed later ones there. | A row keeps the time of its last such user. A ticket with older ids is told to drop them. |
| The version was forgotten when a holder left, so a foreigner who came next was not noticed by the tickets that had outlived the holder. | Any version that was not expected passes them. The holder names the one that it will leave. |
| A foreigner who only locks a row was missed by a ticket that had its turn, or was issued before the foreigner's commit. | Its report voids both, has the rows scouted again, and waits for a batch that has its turn. A holder with a ticket asks again under its lock. |
| A second holder could reach the store before a first that had a ticket. | A ticket gets no second. |

For the first, there were three options. Refusing the ticket whenever the second row is new to the queue would fail most baskets of a
large catalogue. Trusting a new row leaves the wrong answer. So scouts note their snapshots' `xmin`, and a version older than one
from before the draw is known to be harmless. That costs no round trip. Asking again costs a holder with a ticket one, to the queue.

## Stalls

| Scenario | Longest wait for another row, in simulated time | After | Change |
| --- | --- | --- | --- |
| A foreigner holds a row for 3 s | 1.0 s | under 0.2 s | Nobody waits for a ticket that is itself stuck at such a row. |
| A holder keeps a row for 3 s | 3.1 s | under 0.4 s | A holder of several rows is never a second, nor has one. |
| 200 foreigners a second only lock | 6.1 s | under 0.3 s | They do not wait for a careful batch, which waits for them. This stall came with the fix above. |

A true deadlock through the queue still takes 0.5 s to reach the store's detector, and a client that stops under a ticket holds up its rows for 1 s.

## Cost

`BenchmarkAdvance` keeps 10,000 transactions waiting on 300 Zipf rows. A round serves 512. The times are rough, from a busy machine.

| Members | A round, when each member scans its rows' tickets | With tickets sorted, and summaries by row |
| --- | --- | --- |
| Hidden ids | 6 ms | 5 ms |
| Shown ids | 24 ms | 7 ms |
| Reads | 32 ms | 9 ms |

An `Advance` that grants nothing takes 1.3 ms, since it walks the whole line. Lines by row would avoid that, but a member waits at
several rows, and the one walk is what makes the order easy to follow.

## Locks that leave no version

A client that only locks a row reported that to one queue, and ignored a failure. Reading for that hole found five more, which need no fault.
Its statement committed in its own pipeline, before the report. It locked with `ON CONFLICT DO UPDATE ... WHERE`. All its writes were deferred, so it
did not count as a writer. The row's table was not hot, and its update had been deferred along with another's. Or the table had cooled while
the ticket's client thought; that one showed as a failure of the new test on a starved machine, and I first took it for a fault in the notes.

| Option | Why not |
| --- | --- |
| Fail the commit if the report fails, and tell every coordinator | A router's own queue cannot be told, and one lost coordinator would fail every locker. |
| Compare the row's `xmax` | Foreign keys' share locks change it too. It now serves for [those who cannot report](bugs/ids-out-of-order-after-direct-lock.md). |
| Update the row to itself | Clients see `xmin`, and triggers would fire. The router does not always know the rows. |
| Count such locks in the store, against each member's first rehearsal | A locker that was in the queue ahead of a member would fail it. And a lock from before the rehearsal may still be held. |
| **A note in the store that names the queue that was told** | Chosen. |

A batch or holder that relies on a ticket reads the notes under its row's lock, in the same pipeline. A queue that finds one meant for another takes it for a
report. A locker pays one more round trip, with no wait for a standby, and only if it writes and is not known to have updated the rows that it locked.
None of this was timed.

Routers now tell each other of every table with a deferred update. Until all must have heard, any stranger in a row's `xmax` passes its tickets.

## Errors are reads too

A client could catch a duplicate, a failed check or a missed update at a savepoint and go on. No commit checked that answer, and it took no ticket. So a rival
could take the row, see it without the update, and make the answer false. Three schedules showed it. Such a statement now takes a ticket first, or
the row. A duplicate that may be the transaction's own takes a ticket with no tables, or all orders that retry a line would wait for each other.
