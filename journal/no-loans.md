# Can loans keep P6?

No, so they have left the product (N13, N96). `experiments/loans/loans.patch` has their code.

A borrower was shown the value that undecided orders would leave. [Licences](licences.md) made later statements wait for those orders, but an order can still fail.
The borrower has then seen part of a transaction that nobody else ever sees, and may have shown it to a customer, or charged for it. It got `40001`, and the manual gave P6 an exception for that.

| Option | Why not |
| --- | --- |
| Keep the exception | It is a weaker promise. |
| Keep loans behind a switch, as 43e2907f did | A documented switch that breaks a promise is a bug. |
| Hand the row on only once the order ahead is decided | That is a holder, with more round trips. |
| Hand it on once the order ahead cannot fail | It can fail until its decision is on a majority's disks. |

## What went

About 4,000 lines: chains of borrowers in the queue, licences and their stranding, the wait of every statement for shown orders, guesses at a borrower's next statement,
and a second implementation of whole-number arithmetic. So did three causes of `40001`: an order ahead that fails, one that stalls, and a direct write to a lent row.

## The cost

A checkout that locks its stock or returns it is a holder again, as it is by default at 43e2907f. With loans it had reached about 0.7 of one PostgreSQL's rate, and as a holder it had about 0.3.

The removal also deleted one line that it should have kept, by which a transaction learns its queue's name. Orders with no rival then got `40001` now and then, until the tests of the contract showed it.

## Tests

`hot/borrower-outlives-the-order-ahead.py` makes the order ahead fail, and expects the next client to be shown the value without it. With loans it was shown one that never existed.
The other scripts about borrowers stay, with the same load and faults. They no longer wait for the metric of loans, and no longer excuse what a client saw before a `40001`.
Two scripts went with their mechanisms, guesses and stranded licences, and so did the simulation's borrowers and `loan.pml`.
