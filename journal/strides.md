# Can fired updates share a statement?

This has [left the product](resolved.md#what-left-the-product).

A sale day of 2,000 orders/s with [all seven habits](habits.md) fell behind once its stock began to move. Each order's two updates fire triggers in the batch's serial step, and each was a statement of its own.
**The day is still missed**: it places 1,630-1,800 orders/s, at a p99 of 1.6-3.8 s where 100 ms is the aim.

## The roofline

With a serial cost c for each order, a rate r, and g for a batch's commit and its [guests'](guests.md) gap, a batch comes every g / (1 - rc). An order lives for three to four such cycles.
Here g is 20-30 ms, so even a c of nothing leaves a p99 of about 100 ms. The same day with no habits had 102-166. At c = 0.39 ms the cycle is 110 ms, and 768 connections then cannot offer 2,000 orders/s.
A row with its triggers and capture, and no statement around it, costs half of a lone update. So c cannot fall below about 0.24 ms while PostgreSQL fires them under the lock.

## Options

| Option | Result |
| --- | --- |
| Plan the serial statements before the turn | Not built. The server's log shows 2.6 ms of first uses in each batch, and half of that lies inside functions that only a real firing plans. That is about 5% of a cycle. |
| Connections that are never a replica's, and so keep their plans | Not built. `COPY` would check its keys on the hot rows, so it would have to move into the serial step. |
| One statement for the n-th step of every row | Not built. It needs the fewest statements, but a ledger's ids would follow no order of the transactions. |
| Decide orders on unrelated rows side by side | Not built. Baskets tie most of a batch's rows together. |
| **One statement for consecutive steps, until a row comes again** | Chosen. The order is the same as before. With Zipf's law over 300 rows, 240 steps make 45 such *strides*. |

A statement fires its `AFTER` triggers at its end, when only one client's time is in force. So the table gets an internal trigger that fires first, and takes each row's time from a list. A batch whose list is not used up runs again.
Steps stay apart if their settings or their triggers differ, if the table has policies, or if both a `BEFORE` and an `AFTER` trigger draw ids, or both read the clock. If a stride fails, the next attempt runs its steps apart, to find whose error that is.

## Figures

By itself, in a PL/pgSQL loop on busy cores, an update with a stamp, a version and a ledger fell from 59-110 µs to 30-52. While captured, and from a direct client, it fell from 282-364 to 147-175.

These are alternated runs of the day for 24 s on 32 cores, with 20,000 earlier orders. The load ended before the split did. Each pair of rows is from one sitting.

| | Orders/s | p99, s | Failed amendments, of about 1,800 | Serial ms an order, once the stock moves |
| --- | --- | --- | --- | --- |
| Before; the host was starved in the first run | 992, 1,566, 1,566 | 11.3, 4.9, 4.5 | 29, 52, 49 | 0.41-0.58 |
| Guests follow one another after 10 ms; starved in the last | 1,610, 1,614, 777 | 4.1, 4.0, 14.5 | 39, 33, 23 | 0.43-0.52 |
| Before | 1,554, 1,678, 1,656 | 4.6, 3.3, 3.2 | 41, 76, 53 | 0.45-0.57 |
| Strides, and all three changes for guests | 1,634, 1,780, 1,801 | 3.8, 2.1, 1.6 | 0, 5, 0 | 0.36-0.44 |

No order failed. The five amendments have not been traced.

## Wrong guesses

- That halving an update would halve the serial step. It fell by a fifth, and by a twentieth before the split. There a fired insert that draws ends the stride. What else fills the step in a whole day has not been profiled.
