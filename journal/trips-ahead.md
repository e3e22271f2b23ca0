# Can a borrower's row be spared the trips that its client did not make?

Loans have since [left the product](no-loans.md).

[Loans](loans.md) had a roofline of 0.8 of one store's rate, and reached 0.53-0.65. The aim is 1.0. **It is missed in five cases of six.** R is a round trip.

| While a checkout with `RETURNING` has the hottest row | At first | Now |
| --- | --- | --- |
| The client's own round trips | 4 R | 4 R |
| From one router's `COMMIT` through the queue to the next router | 1 R | 1 R |
| Borrowing and reading the second row | 1 R | Beside the client's trip |
| Claiming and probing a unique key | 1 R | Beside the client's trip |
| **In all**, where one PostgreSQL has 5 R and two flushes | 7 R | 5 R |

So the roofline is now a little over 1.0 at a round trip of 1 ms. With no delay the flushes count for more, and so does the router's own work.

## The changes

1. **Guess the next statement.** A checkout names its products in its order's lines before it locks them, and stores the values that it was shown. A router learns which earlier value each
   parameter has always had. It then makes that statement's trips while the last answer is on its way. Only an identical rehearsal uses the outcome, so a wrong guess costs only the trip.
   The queue grants such a request at once or not at all, and gets it back after 5 ms or before the transaction waits for anything. So it adds no deadlock.
2. **Read further rows while waiting in line.** If another borrower has had such a row meanwhile, the queue gives the value that its batch has left.
3. **Probe only the keys.** The insert's rows come from another transaction's rehearsal, and the store runs two index lookups in place of the whole of one.
4. **Keep new borrowers off the second row** of whoever is next in a longer line, for 50 ms at most.

## Figures

The first change alone, in orders/s on 32 cores, in single runs of 2 s. One store had 8 clients, and cleave 24.

| | No delay | 1 ms |
| --- | --- | --- |
| `RETURNING` | 914 of 1,312 (0.70) | 307 of 393 (0.78) |
| `FOR UPDATE` | 795 of 1,158 (0.69) | 233 of 288 (0.81) |
| Reading back | 724 of 1,089 (0.66) | 218 of 264 (0.83) |

It guessed 94-98% of the statements right and in time. Timers in that run showed what was left, in ms, for `RETURNING`. The other three changes aim at the middle rows.

| | No delay | 1 ms |
| --- | --- | --- |
| Four trips of the client's, and the router's work | 1.6 | 5.8 |
| By which the two trips to the store outlasted the client's | 1.2 | 1.7 |
| Waiting for the second row, or reading it again | 0.7 | 1.0 |
| The hand-over | 0.3 | 1.8 |
| In all | 3.7 | 10.3 |
| One PostgreSQL, from its rate | 2.6 | 8.5 |

With all four, which were not timed apart, these are single runs of 4 s on 32 cores. Each side has the better of two numbers of clients, and a run with a failed order does not count.

| | No delay | 1 ms |
| --- | --- | --- |
| `RETURNING` | 1,007 of 1,393 (0.72) | 367 of 429 (0.86) |
| `FOR UPDATE` | 885 of 1,148 (0.77) | 299 of 292 (1.02) |
| Reading back | 884 of 1,269 (0.70) | 275 of 303 (0.91) |

## What limits it

With no delay, `RETURNING` now has the row for 3.3 ms. The wait for the second row is down to 0.25 ms, and at most one in five still reads that row from the store. But the guessed request for it takes 0.7 ms by itself,
and the claim with its probe 0.8 ms, where the client's trip takes 0.25. So **a call to the queue** is now the limit: those two calls outlast the client's trips by 1.0 ms, and the gap to one PostgreSQL is 0.7-0.9 ms.

Such a call passes through eight goroutines, and shares the queue's one with the starts of batches. Which of those costs most has not been traced. Granting the likely second row together with the first would
remove one call, and claims that travel with the loan the other. Neither is built.

## Not built

| | Would save | Why not |
| --- | --- | --- |
| Handing on within a router | 1 R | The next client would see an order before the queue knows of that, so [a later reader could not wait for it](licences.md). |
| Probing for the key's highest value while in line | The probe | A duplicate from the whole of that wait would get `40001` at the commit, and not `23505` at its statement. |
| Answering a read-back's update before its loan | 1 R of 7 | It helps one kind of checkout only. |

## Wrong guesses

- That a trip to a store is one R. With no delay a rehearsal took 0.85 ms, where the client's trip took 0.25, so running the two side by side hid less than a third of it.
- That the store was therefore the slow side. The queue was nearly as slow beside it, so the second and third changes took only 0.25 ms off those two trips.
