# How long do others wait for an order that has been shown an id?

**Problem.** They waited 1-5 s, and then took its row, so it got `40001`. One PostgreSQL makes them wait for good. But the timer also broke
deadlocks, since no detector sees a wait in the queue, and it freed the rows of a router that was stuck on a lost store.

| Option | Verdict |
| --- | --- |
| Wait with no limit, and give the queue's waits to the deadlock detector | Exact for locks. But a ticket also waits for pools, flips and barriers, and the queue has a dozen rules that make one request wait for another. One missed edge is a hang. Not built. |
| Turn a slow order into a holder | It would pass every later ticket of its rows. Not built. |
| **Its router renews it** | Chosen. A renewal that is missed falls back on the old timer, so no mistake can hang a row. |

Every 200 ms a router renews a transaction that has a ticket, a row or a claim, if its session has waited for its client since, or a store is working for it.
One whose statement has failed is not, until it rolls back to a savepoint.
One that waits for a store's lock is renewed only while nobody who has locks has waited long in the queue. One that waits in the queue is renewed by those ahead of it.
So renewals enter a chain of waits only at an end that moves, and a cycle gets none.

New orders for the row of a slow one wait before they get a ticket, so they hold up nobody, and have no branch yet.

## What each timer does now

| Timer | Now |
| --- | --- |
| `ticketPatience`, `latePatience` | They run from the last renewal. |
| `longHold`, 250 ms | It no longer costs a ticket its place that a guest is slow, or that one look at a row has failed. |
| `memberPatience`, 10 s | The router asks again. A prepared member cannot outlast its id, which lives for 60 s. So after 30 s the slow order is passed, and not all those behind it. |
| `crowdPatience`, `backlogPatience` | They spare those who have waited for one slow client. They have [since gone](lines.md). |
| `watchWait`, 1 s | It stays. A watch waits for any open writer of the orders' tables, for which one PostgreSQL would not make an order wait. |

## What is left

- A statement whose rows only its store can tell waits 1 s for the table's tickets, and then passes the slow ones that it meets. To wait on would let one idle client stop every row of the table.
- In a deadlock through the queue, the victim gets `40001` where PostgreSQL gives `40P01`.

**Cost.** An abandoned order now stops its rows until its session ends, as in PostgreSQL. Each such transaction has a goroutine with a timer, which was not timed.
