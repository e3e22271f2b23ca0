# Telling a team where its checkout stands

## Problem

One `FOR UPDATE` makes a checkout tens of times slower in a sale. The only sign was `cleave_hot_slow_total`, which has a table and a reason.
It named no statement, no cost and no remedy, and it was gone with the routers' next restart.

## Options

| Option | Verdict |
| --- | --- |
| Judge the recorded statements in `check`, without running them | Works before any sale. But the record has no order of statements, and the way depends on what rivals write. It would be a second copy of the router's rules. Not built. |
| More labels on the metric | A statement's text has no bound, and `check` runs days later. Not built. |
| **The router notes what it did, beside the traffic that it already counts** | It cannot disagree with the router. It says nothing of a table that has never been hot. |

A transaction notes its first way to each hot table, since the rest follows from that. At the commit this costs one lookup in the traffic's map
for each such table. A transaction that meets no hot table costs a few comparisons for each statement. Neither sends anything more.

The queue's client times a holder from its grant to its release. A batch returns its serial step divided by its members. The store keeps
a mean that forgets all but about the last thousand, so that a flip soon shows.

## What it says of thirteen checkouts

The same two-line order was written in thirteen ways, and each ran for 3 s from 24 clients through one router, over three stores. The machine was
overloaded, so the times only show the gap between the ways.

| The order | Way | On the row, ms | What it is told |
| --- | --- | --- | --- |
| A guarded counter; with savepoints, settings, joins, one statement for the basket, one pipeline, or two hot stores | batched | 1.6-2.3 | Nothing |
| Returns ids, or reads, after the update | batched | 1.4-2.4 | It takes a ticket, and would wait less with those first |
| `SELECT ... FOR UPDATE` | holder | 45 | Let one update do the sum and the test |
| `RETURNING` | holder | 45 | Go by the row count, or pipeline the commit |
| Reads the row back | holder | 49 | Names that read |
| Uses the update as a mutex | holder | 30 | Names the read, and to keep its result in a column |

None of the thirteen commits late or last. `TestWhatTrafficTeaches` has those two ways, and an update that names no key.

## A wrong guess

Those holders' times still include the wait for a second row. They "allowed" 22 orders a second on one row, while the hottest row was getting about 35:
an order whose first row is cool spends most of its time queueing for the next. That wait is now left out, and the rate is called a ceiling.

## Left

- The remedies go by words of the routers' reasons. A reason that none matches gets a general one.
- A statement that is a whole transaction and names no key waits inside PostgreSQL, so it has no time.
