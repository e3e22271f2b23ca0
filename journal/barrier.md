# The barrier

A transaction shows on its decider one replicated commit before it shows elsewhere. A client that has seen the first
part must not miss the rest (P6), and no process knows which transactions are in between.

## Options

**Wait for everything that is prepared** on the store. It takes one round trip. We built it (`wait-all` in commit
d1b9dda) and it placed no orders at all. A checkout overlaps its own barrier with its `PREPARE`, so the round lists the
checkout's own part and waits for a decision that waits for the round. Any reader that holds a row lock can close the
same cycle.

**List, ask the deciders, wait for the committed ones** (chosen). An undecided part shows nowhere, so it is skipped. This
takes one round trip if nothing is prepared, two if nothing is decided, and otherwise three and the rest of a commit. So
under load it misses the target of two.

To wait, each part takes an advisory lock on its serial before it is prepared, and the barrier asks for the same lock.
The lock goes just after the part becomes visible, so nothing polls.

Rounds are shared by all of a router's readers, in one lane for each store and one for each pair of store and decider.
Prepared names carry a 64-bit mask of their tables. A decider that is down then delays only the readers of what it wrote.

## Figures

The set-up and command are in [cut.md](cut.md). Three alternated runs, in order; the first was disturbed by other work on
the host. A read-back is four reads of one order, a statement at a time.

| 1,000 orders/s and 200 read-backs/s | Read-back p50, ms | Order p50, ms |
| --- | --- | --- |
| No barrier | 4.7, 2.6, 3.1 | 22.4, 12.8, 15.6 |
| Rounds spaced by the number of prepared parts (chosen) | 17.6, 7.4, 8.3 | 35.1, 16.1, 17.7 |
| Rounds as soon as asked for | 28.2, 8.3, 9.8 | 102.8, 17.4, 21.0 |

| 128 connections, as fast as they go | Orders/s |
| --- | --- |
| No barrier | 2,644, 2,608, 2,539 |
| Spaced rounds (twice in each run) | 2,127 and 2,059, 1,879 and 1,862, 1,971 and 2,047 |
| Rounds as soon as asked for | 2,197, 2,092, 1,941 |

We expected spacing to raise throughput, and at this size it does not. It stays because it was a little quicker at the
fixed rate and bounds the stores' work when hundreds of parts are prepared, which these runs did not reach.

The barrier costs this checkout 23% of its throughput. We have not profiled that. The likely cause is one wait that
cannot be overlapped: `INSERT ... RETURNING` on the orders store is followed by an `UPDATE` of crossed stock. An update
by unique key that finds its row would have waited for any prepared writer of that row anyway, so it could run first and
pass the barrier only if it finds nothing. That is not built. [Looks](looks.md) has the same idea for reads, and later figures.

## A wrong answer that review found

The router renewed a barrier after each statement that succeeded on another store. But an error shows data too: a
duplicate key on the decider, a rollback to a savepoint, and then a read that missed the rest of that transaction.
`TestErrorThatShowsATransactionRenewsTheBarrier` failed until errors counted as well.

## An effect without its cause

Writers of uncrossed tables passed no barrier. So a statement could pass its own barrier, and then see such a write by a
client who had just seen a transaction on its decider, and miss that transaction. When both tables are busy there is never
a moment without an open window, so somebody has to wait. These were weighed on paper, and only the last was built:

| Who waits | Why not |
| --- | --- |
| Every writer of a store that has a crossed table | Tables that have nothing to do with it pay |
| Whoever sees a transaction, until it is whole | Every read of the decider's tables waits for other stores |
| The reader, which checks a counter of writes and else takes a cut | A join inside one store costs a cut and holds orders up; a long function, with a snapshot for each query, can only fail |
| Writers of tables that are read together with crossed ones (*watched*) | Chosen. It misses the letter of "none on tables that no cross-store transaction writes" for those tables |

The first draft forgot that a table can become crossed while a statement runs. `models/watch.pml` has that as
`BROKEN_UNCONFIRMED`. The statement now confirms the marks when it ends, in the store if it commits in the same flight.
