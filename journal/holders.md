# How fast can checkouts be that lock the hot row?

A holder needs the row's true value, so the next one waits for all its remaining round trips and its commit. On 18 machines
that gave 0.30-0.41 of one PostgreSQL's rate, and a sale of 5,000/s in which 2% were holders fell behind by seconds.

Unless they name another source, the times here are from one very busy machine, with a proxy that delayed every hop and
`commit_delay` in place of standbys. They show counts of round trips, and little else. Rates are from single runs.

## The floor

R is a round trip, and W a replicated write, which was 2.2 R. The checkout takes two rows, then inserts into the hot store and into one other.

| While it has its first row | `RETURNING` | `FOR UPDATE`, then a write |
| --- | --- | --- |
| The client's own round trips | 4 R | 6 R |
| Updates and locks that must reach the store | 1 R | 3 R |
| An insert whose unique key the client chose, which must fail at its statement | 1 R | 1 R |
| Prepare, then decide | 2 W | 2 W |
| **Removed:** asking the queue for the second row | 1 R | 1 R |
| **Removed:** the last insert | 1 R | 1 R |
| On paper, the rate over one PostgreSQL's, at first | 0.42 | 0.44 |
| Now | 0.50 | 0.50 |

With R = 21 ms the four shapes measured 0.35-0.53, and the shop's two styles 0.45-0.49.
One PostgreSQL holds the row for the client's round trips and W - R. Handing the row on was already free, since the next holder waits in the store.
So the commit is now half of the time, and more where W is longer: on 18 machines with R = 1.5 ms and W = 10 ms, the four shapes gave 67-83 orders/s
without the riders' gain. **The aim of 0.65 is missed.** These remain, and none was built:

| Step | Would save | Why not |
| --- | --- | --- |
| A commit point of "every participant is prepared" | W - R/2 | The row is free only after `COMMIT PREPARED`. Recovery, barriers and cuts would all change, for about 15%. |
| Preparing when the usual last statement comes, ahead of `COMMIT` | R | One further statement would cost a `40001`. |
| Evaluating an update of a locked row in the router | 1 R for each row | It takes a second implementation of checks and triggers. |

## Each change

| Change | Before | After |
| --- | --- | --- |
| A further row is locked while the queue is asked, if no member has come for a second. The grant must still precede the commit. | Its statement, 3.2 R | 2.3 R |
| An insert that cannot fail [rides with the commit](../internal/router/deferral/riders.go). The shop's checkout has three to five. | Its statement, 2.1 R | 1.3 R; the commit is no longer |
| A holder that has one hot row waits for the next in the store. | 2-5 orders/s from a cold start, with 12 clients | 25 |
| In a crowd, a holder runs its earlier inserts only when four wait ahead of it. | A connection for each, up to the whole pool | 16 for 240 clients, at 21-28 orders/s against 27-32 for 12 |

The third was a deadlock. Those who locked a row before its table turned hot asked the queue for it at their next statement, and waited
there for holders that waited for them in the store. Each cycle took 0.5 s to clear.

## Holders in a sale

The real queue ran in [its simulation](../internal/hot/queue/sale_test.go) for 5 s, with 5,000 orders/s on 300 Zipf rows. Times are p50 and p99 in ms.

| R, ms | Holders a second | Orders, in order of arrival | Orders now | Holders, in order of arrival | Holders now |
| --- | --- | --- | --- | --- | --- |
| 1.6 | 100 | 24; 258 | 18; 132 | 129; 334 | 71; 755 |
| 3.2 | 50 | 50; 439 | 37; 208 | 290; 547 | 196; 1,513 |
| 3.2 | 100 | 489; 4,457, and growing | 51; 261 | 2,102; 4,652, and growing | 245; 2,624; 8% refused |

Orders for other products kept a p99 of 22 and 44 ms throughout. In the last row the hottest product is asked for more than a second of
holding each second, so no order of service can place them all. In order of arrival the members shared that backlog. They now pass it once they have waited
75 ms, and a holder that has waited 2 s in a sale is refused, so that holders do not take all of the application's connections.
At 2,000 orders/s, waits of 0, 50 and 100 ms gave members a p99 of 252, 231 and 337 ms, and served as many holders. Near capacity, the
shorter ones made the holders' tail longer.

On 18 machines the shop then kept its 5,000/s beside 100 `FOR UPDATE` checkouts a second, at a p50 of 190 ms. About 55 of those got through.
**The aim of placing all at a p99 of 250 ms is missed.**

The simulation lacked one wait that goroutine dumps showed. Each update waited at its statement for two holders, so that a cancel would find it there.
One with no timeout now skips that while holders relay the row. The members' p50 fell from 4,456 to 409 ms, in runs that also differed in the machine's load.

## Handing the row on at the write

[The patch](../experiments/handon/at-the-write.patch), which applies to 91d67e0, adds `hot_rows.hand_on`. The coordinator keeps a chain of each counter's uncommitted changes,
and tells an update the value that it will have if all before it commit. That answers `RETURNING` and a read of the counter, and the transaction
stays a member. Its batch checks the value under the row's lock, so nothing commits that rests on an uncommitted one.

| 200 clients, R about 10 ms | Orders/s | Failed with `40001` |
| --- | --- | --- |
| `RETURNING`, as holders | about 30 | 0 |
| `RETURNING`, handed on | 312 | 0 |
| Read back, handed on | 326 | 76, with its cold start |
| A checkout that reads nothing, for comparison | 384 | 0 |
| `RETURNING`; 0.1% of clients roll back | 420 | 5% |
| `RETURNING`; 1% roll back | 210 | 31% |
| `RETURNING`; the third product sells out | 47-227 | 29%, for the 20 s that followed |

The clients and the machine set those rates, so 5,000/s was not shown. It does run nearly as fast as a blind checkout. It lost all the same:

- One rollback fails about 50 other orders, since baskets tie every hot row's chain to the others'. That number grows with the orders under way,
  which would be several hundred at 5,000/s. A sale is when cards are declined and products sell out, and each basket with a sold-out line rolls back.
- Two baskets can follow each other on one row and lead on another. They commit together and each counter is right, but one PostgreSQL
  could not have shown those values. To prevent that, each must wait until those ahead have named all their rows, which is a client's round trip again.
- It serves only whole-number counters. `FOR UPDATE` and a mutex stay holders. `test/checkouts` was not run with it.

## Wrong guesses

- That a holder's own statements were most of its time. The two replicated writes are.
- That 240 clients halve the rate. Much of that figure is the end of a short run, in which the backlog of the one hottest row drains.
- That a duplicate key in the mutex's checkout came from these changes. It was older: a value from a read under a ticket that had been passed
  raised `23505` before the commit could refuse it. A failure under such a ticket now checks the ticket first.
