# How does an update stay deferred across real inserts, reads and savepoints?

Anything that really ran after a deferred update [took the row first](blind-deferral.md). So a function in a bill's default, a key on `char(3)` or
a look at a price cost a checkout nine tenths of its rate, and left it at 0.24-0.36 of one PostgreSQL. A savepoint left it at 0.80.

A deferring transaction is right if it is as though sent whole at its commit. So a later statement may run early if its answer would be the same then.

| Statement | What keeps its answer true |
| --- | --- |
| An insert that reads nothing, or a statement on its transaction's own row | PostgreSQL's own locks on keys and parents. Nothing is imitated. |
| Its ids | They are drawn in the order of the tickets, and the branches are finished in that order. |
| A query of other rows | The batch locks the hot rows, runs it again and compares. A reader and a writer of one table never share a batch. |
| An insert that is rolled back to a savepoint | Its success said that keys were free and parents there. Those become such queries. |

Most such inserts [have since been deferred](habits.md), and branches serve the rest.

## The roofline

Orders that share a row form chains. With two of 300 Zipf products in each, the hottest row has 30% of the orders, and I take the longest chain for 36%.
One PostgreSQL spends 2.45 ms on each order of that row. A step that is serial along the chain must therefore take under 1.4 ms to give 1.5 times its rate.
A branch with ids has two such steps: its statement, and its `COMMIT PREPARED`, which always flushes the log before it shows.

## Each change

Orders/s on one machine of 32 cores, with three nodes in each store and 256 clients. All are single runs. Those with a star shared the machine with a second cluster,
which slowed the unsplit store too.

| Checkout | Design | No delay | Over unsplit | 1 ms | Over unsplit |
| --- | --- | --- | --- | --- | --- |
| Savepoints | Statements stay deferred across them | 3,123* | 3.2 | 2,124* | 6.7 |
| Reads a price and its own order | The batch confirms the read | 2,328* | 3.1 | 1,958* | 7.6 |
| An outbox trigger on the order | A branch with no ids under the row, as before | 1,706* | 1.45 | 1,478* | 3.85 |
| A function in the bill's default | Turns to draw pass through the coordinator | 959* | 0.88 | 623* | 1.63 |
| | They pass inside the store, by an advisory lock | 1,799 | | | |
| | The batch also passes the branch's barrier | 1,708 | 1.25 | | |
| Those two, row security, natural keys, and three triggers on the stock | A child of a table with row security is not deferred | 305 | | | |
| | It is, if that table is in another store | 901 | | | |

**With no delay, the aim of 1.5 is missed for a branch that draws ids.** At 1,700 orders/s a link of the chain takes 1.6 ms, and a batch's branches take 24 ms to finish,
against 4 ms for its decision. Moving the barrier gained nothing, so the chain of commits is the limit. They already skip the wait for the standbys, and one replicated write follows them all.
What remains should be a flush of the log each, behind those of the `PREPARE`s; that was not measured by itself.

In the last row, a sixth of the sessions waited at the barrier of the orders' store with a ticket in hand, and all later tickets for them. The batch now finishes that branch too, which has not been timed.
The stock's triggers also take 0.5 ms of the serial step for each member. With amendments, restocks and order pages beside it, that checkout placed only 490 orders/s
of 1,000, and failed 713 in 10 s. A ticket that had waited 1 s was denied, and its transaction turned holder, which made the backlog worse. It now waits on unless a client keeps the row.

## Options that were not built

| Option | Why not |
| --- | --- |
| Order the tickets by the ids that they happen to draw | Two rows of one insert, or two sequences, can interleave with a rival's. Then one of the two must fail. |
| Write the ticket's ids into the insert | It serves only a serial column of the table itself, and leaves the chain of commits. |
| Run the insert, roll it back, and carry its row or run it again in the batch | That would remove the chain, and is the way to step 1's rate. Carrying serves no trigger that writes elsewhere, and running twice draws twice. |
| Prepare a branch in the hot row's own store | A direct client, a standby or a feed would see it apart from the update. |
| Hold the ticket, and confirm no read | A direct client that only locks the row passes unseen. |
| Let a real insert run under a savepoint | Its client could catch its error or undo it, and no lock would keep what it had learnt. To take the row only then fails every later ticket. |

## Checks

The queue's simulation has branches, readers and writers, and finds three planted faults: no wait for a turn, a read confirmed before the lock, and a reader in a writer's batch.
[A model](../models/ranked.pml) covers the order of finishing through a failover and a lost coordinator. `test/finds/hot/branches-show-in-order.py` does so on a cluster.

## Wrong guesses

- That a turn through the coordinator would take about 1 ms with no delay. It took 2.9, with the branch's `BEGIN` and the waking of four processes.
- That a plan's flag for the clock covered all that sorts by time. It missed `uuidv7()`, whose inserts had been kept right only by taking the row.
- That recovery could finish branches in the order of their tickets. Once their routers pass no barrier, each must also follow the commits on other rows that its client may have seen. It goes by the decisions' places in the log.
- That dropping the later statements was all that a rollback to a savepoint needed. An update of an earlier deferred row had changed that row in place, and was stored. It now takes the hot row and really runs.
- That a handler matters only if it catches a foreign key's error. One that catches a duplicate has read the table.
