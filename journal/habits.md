# How is a checkout batched whose inserts have triggers, policies and functions?

Most of this has [left the product](resolved.md#what-left-the-product).

Such inserts used to run for real, in [branches](branches.md). With all seven habits of the sample schema, a split then placed 0.9-1.0 of what one PostgreSQL does, and a sale day
placed 490 of 1,000 orders a second. Before the split there is no other store for a branch, so each order held its row.

## The roofline

A branch costs its order a connection, a `PREPARE` and a `COMMIT PREPARED` in each store, and those with ids commit one after another: about 1,750 a second.
One store with holders serves about 1,200. So a day of 2,000 orders a second that begins unsplit needs every write in a batch.

What then remains serial is two fired updates for each order. By itself each takes 40-60 µs and 15 more to bind, which would allow about 7,000 orders a second.
On a busy machine the two took 0.3-0.35 ms, and 0.45-0.55 ms while their tables' changes were captured for a move. That allows 3,000 and 2,000, less the commits and the guests.

## Options

| Option | Result |
| --- | --- |
| Run the insert, roll it back, and carry every row that it wrote | Not built. It leaves a dead copy of each row, and needs a trigger of cleave's on each table. A deferred parent is missing when its child's key is checked, and a child of the hot row locks that. If the order must run after all, its triggers would fire a second time, on their own output. |
| Keep branches, and speed them up | It cannot serve the time before the split. |
| Work a trigger's rows out in the rehearsal, and copy them | That is an interpreter of PL/pgSQL, and no role could write a definer's log. |
| **Let PostgreSQL run each piece at the one time when it can** | Chosen. Branches stay for the rest. |

| Piece | When it runs | What keeps the answer true |
| --- | --- | --- |
| A function in a value or a default | In the rehearsal, on a connection with its settings and time | Its result is carried. The store first confirms that the schema is the one in which its body was read. |
| Its `nextval`, or `uuidv7()`, after an update | There, in a turn as a branch's | A sequence with a `CACHE` needs no turn, since one PostgreSQL gives its ids in no order either. |
| A policy | In the rehearsal as a check, and again in the batch's `INSERT` | Unique keys are probed by a function of cleave's, which sees the hidden rows. |
| A trigger that sets or checks a new row | In the rehearsal, as a `DO` block | Its row is carried. A second run must leave that as it is, since a real insert would fire it again. |
| A trigger that fills a log | In the batch, after those of the batches ahead | See below. |
| An update of the order's own row | In the batch, after its insert, if a trigger or policy must see both | It is rehearsed over the row's values. |

A trigger that fires in the batch must give the same result later, and nothing that the client is told may depend on it. So it may not read a table or the clock, or send a notice.
A read of its log, or a user who asks for `currval`, has the insert run. Its errors must come at the insert: the rehearsal evaluates each of its expressions that depends on the row or a setting,
with the log's types and `NOT NULL`. That cannot follow variables, so a trigger with any is run as a block, with such a trial in place of each insert.
What is left is a failure that depends on neither, such as a log whose sequence is behind its rows. It gives one `40001`, and the table then runs at once.

A hot table's policies also bind whoever locks its rows. So the settings that they read are part of a batch's origin, and the queue looks at each row under an origin that has seen it.

## Upserts and deletes

A branch may change stored rows if it reads only those that it locks. A further row that a delete should have found is caught by counting again under the hot rows' locks.
Such a statement takes a turn, or an order could wait for a lock of one that waits for its ticket. Its lock lasts for a batch, so it would be worse than a holder on a counter that all orders share.
Heat cannot tell that, since holders never meet there. A router compares the last 32 executions' keys instead.

## What each change gained

Orders a second before and after the split, from single runs on 32 cores:

| Habit | With branches | In batches |
| --- | --- | --- |
| An outbox trigger | 1.45 times | 1,402 to 5,383, or 3.84 times |
| A function in a default | 1.25 times | 1,436 to 5,919, or 4.12 times |
| Row security | | 1,367 to 5,898, or 4.31 times |
| Natural keys | | 1,422 to 4,635, or 3.26 times |
| All seven | 0.9-1.0 times | 1,256 to 1,995, or 1.59 times |
| All seven, before the changes below | | 1,159 to 1,659, or 1.43 times |
| The same, at a round trip of 1 ms | | 390 to 1,344, or 3.45 times |
| A stock ledger, before the changes below | 1.58 times | 1,202 to 2,058, or 1.71 times |

**A sale day of 2,000 orders a second with all seven habits is missed.** It placed 1,571 a second, against 1,206 before the changes below, with a p99 of 10.5 s. No order failed, but 114 of 3,000 amendments did.
It kept up until the stock began to move, with batches of 60-150. From then on the serial step was busy for three quarters of the time, and guests had the rows in between. Half of the cores were idle.

- **Finding a row once.** Each fired update leaves a version, and a search by key passes all that some snapshot may need. During a copy the serial step took 0.6-0.8 ms an order.
  With the `ctid` handed from step to step, an update took 40-60 µs behind a snapshot of 8 s.
- **Blocks.** A small trigger takes 56 µs as a block, and 126 if all of a trigger's variables are declared. Nothing of it is kept planned, so an audit trigger, a time trigger and a policy
  together made a rehearsal take 1.6-2 ms for each row. With those on all five tables an order took 19 ms of processor time, and on four cores batches were no faster than holders.
  Most triggers have since been spared their second run, which has not been timed.
- **A key trigger's condition** was a fifth of a firing connection's time, since each statement put two SQL functions' bodies into it anew.
- **Digests on another connection.** To leave the replica's role drops all plans, and the digests then took 3 ms for each batch and store. Opening fell from 6.5 to 3.5 ms, and the rate did not move.

Twin triggers that fire for a replica would keep the plans, for one more edit of the catalogs. They were not built. Steps on different rows [have since come to share a statement](strides.md).

## Checks

The queue's simulation has members whose triggers draw before and in their turn, and finds two planted faults. It also found two real ones: a ticket could bring older ids to a further row
at which a trigger had drawn, and triggers that fire before a turn could pass those that fire in one. `inserts-with-code-get-one-postgres-answers.py` compares about seventy schemas with one PostgreSQL,
and `fired-inserts-show-in-order.py` checks the order under faults.

## Wrong guesses

- That an insert's trigger could be judged as a hot row's is. An older test had one whose assignment fails for some rows, and its client got `40001` at the commit in place of that error.
- That a block begins as a trigger does. Its `FOUND` is already true, so a trigger that names that is no block.
- That planning anew was what made firing slow. It was the old versions.
