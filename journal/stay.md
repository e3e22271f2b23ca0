# How short can a holder's stay be?

Every batch waits for the [guests](guests.md) on its rows. At 5,000 orders/s a day has 200 amendments a second, and a batch waited 9-21 ms for its turn, which then took 3-5.
An amendment had its row for 13 round trips (R), and three of those were replicated writes (W). It now has it for 8, with two such writes.

The counts are from traces of each wait, with `dev up --round-trip 3ms` and three nodes for each store. There W is 2.6 R.

## Each change

| Change | Saves | Why it is right |
| --- | --- | --- |
| The guest's own lock goes in its statement's flight, and asks about outsiders there if it must. | 1 R, or 2 | The same queries run in the same order. |
| A holder's update of one row by a unique key [runs ahead of the barrier](../internal/router/exec/ahead.go). | 3-4 R | A participant that has changed the row has its lock, so a hit is the newest version. A miss or an error is undone, and runs again after the barrier. |
| The guest leaves at its decision. | 1 W | Batches under way are told its id, and finish after it in the stores that both write. Later ones find it by their barriers. See [the model](../models/guest.pml). |
| Any holder makes its earlier ids safe before it asks for its row. Only some did. | Up to 1 W | It is the same wait, sooner. |

Leaving early was [tried before](bugs/guest-in-doubt-stops-sales-in-unrelated-stores.md), when every batch waited for the guest's router with no limit. Now the wait is in the store, and a barrier ends it after 200 ms.

Only holders run ahead. Nobody waits for the others, and what the savepoint would cost them was not measured.

## What is left

| While an amendment has its row | R |
| --- | --- |
| The queue's grant, and the guest's leaving | 1 |
| Its two updates | 2 |
| Its client's own round trips | 2 |
| Prepare, then decide | 2 W |
| The commit's barrier, where it outlasts the prepare | 0-1.3 |

| Not built | Would save | Why not |
| --- | --- | --- |
| A commit in one round, for holders | At most W - R | The row's store must still prepare, and then commit, before the row is free. Recovery, barriers and cuts would all change. |
| The guest waits in the store for the batch, and the batch for the guest | 1 R | A batch skips locked rows so that no holder can stall it. A guest that got there first would spoil it. |
| A batch that does not wait for the guest | All | The guest has been shown the row's value, so nothing later may show before it. To leave those members out, the batch must prepare again. |
| A query of a holder's own new rows with no listing | 2-3 R of `locking-long`'s 30 | Rows that were loaded with the keys off could be among its answer, and still committing. |
| A batch that gets ready while a holder commits, as it does beside a guest | Half of what a batch takes from a row | Such a holder would have to report its rows' versions. It matters only where holders and orders alternate. |

## Checkouts that lock

`locking-long` has its rows for 10 round trips of its client's, 8 of its statements' to the stores, and 2 W. One PostgreSQL has the first 10, and W - R.
So its ceiling is about half of one PostgreSQL's rate, and a day in which half of 700 orders a second lock would keep the hottest row busy for longer than there is time.

One cross-store transaction that another store has decided, such as an amendment before the table was hot, marks the hot table as crossed for ten minutes.
Each statement on it then waits for a listing, which adds 5 R to `locking-long` and 4 to `locking-absolute`. That is still so.

An outside mix of locking and blind checkouts had fallen 9 s behind. A like one, at 180 orders/s on 30 products with a ledger's trigger, was traced on four busy cores. Holders queued for 1.3 s and were refused
whether or not the stock sold out, and the backlog went once the first products had. The hottest row was simply full: a holder kept it while it waited for its further rows, and batches of 1.5 orders took 12 ms each between holders.
Near a sell-out, a blind update in that backlog waited up to 2.6 s. The trace does not show how much of this a quiet machine would have.

## Fairness

A second holder waits in the store, so that the row changes hands with no round trip. It could [overtake the first](bugs/lockers-starve-when-key-is-char-or-date.md), which had 15 ms to get there.
Now the first reports its lock, in a message that nobody waits for.

Before any move, a crowd of holders is no longer refused. No flip can be waiting for it, and its row is as quick as on one PostgreSQL.

## Wrong guesses

- That a holder's inserts look for the parent that it has just inserted. They already did not.
- That an order's own participant need not follow a guest that has left. The test found it showing first, so the batch now passes a barrier in that store.
