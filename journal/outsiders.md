# How is a direct client's lock on a hot row told from a foreign key's check?

A ticket's ids are wrong if a rival locks its row, draws a later id from the same sequence, and commits first. A routed rival asks the queue or reports.
A direct one leaves only its id in the row's `xmax`. A key's check leaves the same, and overwrites the rival's. SQL shows no lock's mode.
There was also a gap: a statement reads `xmax` and then locks the row, and a rival could come and go in between.

| Option | Why not |
| --- | --- |
| Every stranger is a rival | Carts fail the sale: 349 orders of 425 in [an earlier try](bugs/ids-out-of-order-after-direct-lock.md). |
| No tickets in a table that a key refers to | Nearly every stock table is one, so an ORM's checkout would not be batched. |
| A standing `FOR KEY SHARE`, and reading the multixacts that it causes | Exact, and proved on one PostgreSQL. But a multixact does not name its row, and the lock blocks `FOR UPDATE`, so each holder needs the sentinel replaced first. Rehearsals and optimistic reads go by `xmax`, flips wait for locks, and a deferred order would no longer hold nothing in a store. Not built. |
| The batch takes the real lock before the ids are drawn | Exact. One slow client then holds every product of its batch, and the serial step grows from one replicated write to two, and the clients' round trips. Not built. |
| Lock the sequence while tickets are open | Exact, but every other insert waits, and tickets wait for every open transaction that has drawn. |
| Read the lock records in the log | They have the row and the mode. A rival that commits asynchronously is not yet there, and before 17 SQL cannot flush the log. |
| A stranger, a draw that is not the queue's, and a direct session at work | Needs nothing installed. But holders draw, carts lock and a monitor is at work in any real sale, and a short-lived background worker shows nowhere. |
| **A stranger, and a direct insert into a table that gets the ids** | Chosen. |

An internal statement trigger counts those inserts in a sequence. Its condition is false on a router's connection. `nextval` has no hook that an identity
column passes, which is why it is a trigger. It is added by its catalog row when a sale first needs it, and stays.

The same trigger closes the gap. The statement that reads and locks holds an advisory lock shared, and the trigger takes that exclusively for an instant.
A rival in the gap is then still holding its row when the lock is tried. I first meant to compare the counter before and after each row instead. With 100 direct inserts a second
that would have failed an innocent order every few seconds, by arithmetic. Only the statements that wait for a row do that, since they could deadlock with the trigger.

No SQL can widen the gap, so it was shown once by hand: a debugger stopped the batch's backend at `heap_lock_tuple` while a direct rival ran. The last release then showed ids out of order.
Now the rival waits in the trigger, and the order gets `40001`.

Routers used to hear of a table through a coordinator, within 0.1 s, and nothing waited for that. It is now a mark in the store. A router's lease also says whether it still runs a
statement that began before it knew. That took the place of the rule that a router with no news suspects every table.

Until all that is in place, for at most a second, requests wait. After that the watch is lax and every stranger counts, which can fail an order but not give a wrong answer.

A direct `nextval` whose value goes to some other table passes no such trigger, so [`nextval` counts too](bugs/ids-out-of-order-after-direct-draw-for-another-table.md).
