# Can a checkout that needs the hot row's value keep up with one PostgreSQL?

Loans have since [left the product](no-loans.md).

Most real checkouts lock their stock, or read it from the update. As [holders](holders.md) they kept the row through two replicated writes, and ran at 0.26-0.32 of one store's rate.
The aim was 1.0, with no delay and at a round trip of 1 ms. This is the first design, which missed that. [Its trips were then moved](trips-ahead.md) out of the row's way.

## The design

The queue lends the row, with the columns that those ahead have changed. A store evaluates the borrower's statement over the stored row with those laid on top.
It also returns the columns that the statement has read. The batch compares them under the real lock, as an update that must miss, so it needed no new kind of step.
Nothing rests on the queue's memory, and a direct writer or a second queue costs only a `40001`.

A row is handed on at `COMMIT`, and not [at the write](holders.md#handing-the-row-on-at-the-write), where one rollback failed 50 orders. Anything but a plain success makes the borrower a holder, so PostgreSQL
itself gives each miss and each error. A borrower sees its predecessors before they are decided, so [other statements wait for those](licences.md).

## The roofline

The hottest row is in three orders of ten, so the rate is 3.4 over the time for which one has it. R is a round trip.

| While it has its first row | `RETURNING` | `FOR UPDATE`, or read back |
| --- | --- | --- |
| The client's own round trips | 4 R | 6 R |
| From one router's `COMMIT` through the queue to the next router | 1 R | 1 R |
| Borrowing the second row, and reading it meanwhile | 1 R | 1 R |
| A unique key that has the row's value: probe and claim at once | 1 R | 1 R |
| **A borrower** | **7 R** | **9 R** |
| One PostgreSQL: the client's trips, and its commit | 5.3 R | 7.3 R |
| The best ratio | 0.76 | 0.81 |

The second row and the key are unknown until the client names them, and a duplicate must fail at its statement. So it seemed that neither trip could go.

## Each change

Orders/s on one machine with 32 cores and 24 clients, in single runs.

| | `RETURNING`, no delay; 1 ms | `FOR UPDATE`, no delay; 1 ms |
| --- | --- | --- |
| One PostgreSQL | 1,240; 386 | 1,050; 278 |
| Loans, with each statement evaluated in the store | 634; 215 | 464; 139 |
| Whole numbers reckoned in the router | 654; 250 | 570; 181 |

Those ratios of 0.53-0.65 are from before two more trips were taken out of the first statement. Afterwards only four busy cores were used, at R = 3 ms, in three runs in turn with one PostgreSQL.
`RETURNING` gave 0.49-0.53, reading back 0.57-0.65 and `FOR UPDATE` 0.71-0.75. Why `RETURNING` is furthest from its roofline has not been traced.

Reckoning is a second implementation of `+`, `-`, `*` and comparisons, which gives up at a null, an overflow or a false condition. It gains 3-30%. An ORM's `SELECT *` still goes to the store.
The overlaps of the second row's loan with its read, and of the claim with its probe, each save 1 R by count, and were not timed apart.

| Not built | Would save | Why not |
| --- | --- | --- |
| Handing on within one router, with the next borrower named beforehand | 1 R, to 0.88 | It gives up the order of arrival, and gains nothing with more routers than waiters. |
| Showing the next borrower the value early, for its store to evaluate | 1 R where nothing is reckoned | Only for a transaction's first statement. |

## What it costs elsewhere

No store shows a loan, so while a table has some, each blind update asks the queue whether its row is free: 1 R. Only a kind of transaction that comes in a crowd therefore borrows.
A borrower waits until the blind members ahead are decided, and statements that name no row wait for all loans, so a mix of those gains little. A kind that nearly always turns holder borrows once in 32 times.

Loans first cost routed TPC-C a fifth of its rate. Payment borrowed its cold customer's row, and all writers of those tables then asked the queue. Now a kind borrows only if all the tables that it locks
are hot, and if it commits within 24 statements. It learns both as a holder. In 12 s of TPC-C on one warehouse, with 8 threads, there were 4 loans and no licence.

## Wrong guesses

- That a loan's first statement had only the hand-over's trip. A trace at R = 10 ms showed another: any answer with rows waited for the transaction's unshown ids to be durable.
- That an error need only wait for the orders ahead. [It can come of a stale value](bugs/borrower-gets-a-duplicate-for-a-stale-value.md).
- That a row which the queue had granted to nobody could be read before its loan. A statement that names no row can lock it in between, which failed 0.2% of pgbench's own transactions.
