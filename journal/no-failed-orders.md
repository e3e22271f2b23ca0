# Where can a 40001 come from with no fault?

An application at `READ COMMITTED` has no retry loop, so each `40001` is a lost sale. A sale through a whole split failed about five orders in a minute.
The load was stock pgbench with `--verbose-errors`, and the queue logged where each ticket was passed.

## Those that the sale met

| Cause | Seen | Fix |
| --- | --- | --- |
| After `reverse` and a second flip, the queue still had the row's old version. A batch started on it with no look, a ticket was issued behind that batch, and the batch's look passed the ticket. | 2 at 2,000 orders/s, in the second flip | A ticket waits for a look that began after the row was last idle. |
| A holder of two rows had waited 0.5 s for one, and was sent to wait in the store. That passed the fresh tickets of its other row. | 2 to 24 when holders queued | It waits for those tickets, and no further ones are issued. |
| When a sale opened, a router that had yet to hear of the table let an update go straight to the store. | 1 | No ticket until [every router knows](outsiders.md), and has ended its older statements. |
| A transaction that began by deferring had to lock a row whose trigger calls `now()`, in the first store. | 6 to 18, in the first 2 s | See [time](time.md). |
| An order with prepared writes gave up after 1 s behind holders, because its wait is no edge for a deadlock detector. | 6, on four saturated cores | It [asks its stores](bugs/order-with-writes-fails-behind-a-slow-client.md) whether it blocks anyone, and otherwise waits on. |
| A checkout was shown an id and then turned holder, which passed the tickets behind it. Such a kind gets a ticket only now and then, in case it has changed, but two of those met. | 7, with a function in a later insert's default | No ticket is issued behind one whose kind has wasted its tickets, or has yet to keep one. |
| Holders were refused because the hottest row could not serve them. | Hundreds, on 14 cores; none on 32 | None: that is [overload](../docs/hot-rows.md#overload). |

I first blamed the restock, which names its row in a `FROM (VALUES ...)`. It is deferred like any update, and passes nobody.

## Those found by reading

| Cause | Fix |
| --- | --- |
| An update by a subquery, a range, a trigger or an upsert did not ask the queue. | It [roams](bugs/order-fails-beside-a-restock.md) the table. Strict turns between roamers and tickets fell behind at 500 a second in the simulation, so each turn takes all who wait. |
| A holder locked its second row before it was granted that, if no member had come for a second. | Not in a marked table. |
| The first of a kind cannot tell which ids it will need, so others were kept from drawing, but only for 400 ms. Those who had tired of waiting for it guessed with no such cover. | All who guess are covered for as long as their tickets are waited for. Later tickets could not have committed before them anyway. |

## Result

`bf33359` on an idle machine with 32 cores, with three nodes for each store and 384 clients. Each run is a minute from a cold start, with three moves, five flips and three finishes.

| Load | Failed, in three runs | Orders' p99, ms | The slowest of any kind, ms |
| --- | --- | --- | --- |
| Three blind checkouts, 2,000 orders/s | 0, 0, 0 | 171, 166, 183 | 350, 566, 501 |
| A sale day's mix, 500 orders/s | 0, 0, 0 | 322, 160, 195 | 847, 422, 495 |

One earlier run, on a machine whose host was withholding its cores, failed 85 orders: routers took the stalled coordinator for lost. That is a pause, and still costs the open tickets.

## Those that remain

Each needs something that the sale does not do.

| It takes | Where |
| --- | --- |
| A ticket that is not [renewed](renewals.md) for 1 s, or a roamer that runs for over 0.5 s or meets a slow order's row unforeseen | `queue/ticket.go`, `queue/roam.go` |
| A ticket that goes on to read a table, which its kind seldom does, or to draw more than its kind ever has, while later ones are open | `queue/hold.go`, `isInterleaved` |
| A direct client, a cascade or a deferred trigger that changes a row with tickets | `queue/row.go` |
| A transaction with writes of its own that waits at its commit for 45 s, or blocks another while its row's holder is blocked | `deferral/deferred.go` |
| A sell-out, a deleted parent, a schema change or a table lock that makes an answer false | `batch/share.go`, `deferral/flush.go` |
| Overload of a row, the batches or a pool | `queue/hold.go`, `hot/door.go`, `store/pool` |
| A flip with `--evict`, or a snapshot that is older than a flip | `router/txn` |
| A read across stores that gets no cut in time, or whose tables are first crossed while it runs | `commit/cut`, `router/txn/barrier.go` |
