# How can a row be handed on before its order is decided, and P6 still hold?

Loans have since [left the product](no-loans.md).

A [borrower](loans.md) is shown a value that undecided orders will leave. On one PostgreSQL those would be committed by then, so whoever begins afterwards must see them.
[A script](bugs/borrower-sees-an-order-that-others-miss.md) showed a later reader missing one, with no fault.

| Option | Verdict |
| --- | --- |
| Lend only after the decision | Right, and what the queue does without a licence. A prototype had a third of the rate. |
| Teach barriers, cuts, optimistic reads and standby reads to ask the queue | Not built. That is four changes, and before a split most of them do not run at all. A cut would wait behind its own closed gates. |
| Have readers lay the queue's values over their answers | Not built. It could serve only a read by key. |
| **One wait, at the start of the statement** | **Chosen.** Afterwards the orders are decided, and every other mechanism already covers what is decided. |

## Who waits

| Who | Waits |
| --- | --- |
| A statement that runs, a blind update's rehearsal, or a query that follows one | If it uses a table or sequence of those orders, or its keys may lead to one |
| Dynamic SQL, DDL, locks, cursors, and a transaction above `READ COMMITTED` | Always |
| Any commit of a write | Always. A note about the order could otherwise show to a query that began earlier, and that misses the order. |
| A later member | In the queue, which puts it in the same batch or a later one. That takes no round trip. |
| A deferred insert | Not, unless it draws from their sequences. It waits for their claims, and it really runs if it misses a parent. |
| A direct client, or a session with `cleave.barrier = off` | Never. P6 already ends there. |

## The licence

Routers must know when to ask, and whom, with no help from a coordinator that may be paused. So the queue first marks every seeded store, and waits until each router's lease has acknowledged that.
Any one lease then vouches that nothing is lent, for the price of a map lookup. A flip needs nothing, since all stores have the same marks.

Other marks expire with their decision epochs, which takes far longer than P5 allows a stall. A statement whose call fails therefore revokes the licence in the deciding store, and each batch checks
it there in its deciding pipeline. A wait also has a bound, after which the queue fails the borrowers and lets the order go on as an ordinary member.
Both times a client has been shown a value that another then misses. That is an early answer which has turned out false, so it gets `40001`, for a `ROLLBACK` too.

While the decider is down, no licence can be revoked. To refuse every write until it is back would be safe, but one store's outage would then stop all the others.
So a write of unrelated tables strands the licence, by a mark in the other stores, and the burden passes to the statements that read several tables.
Each of those compares its stores' leases before and after, which takes no round trip. A procedure that commits by itself and overlaps a stranding gets `08007`.

The queue takes a licence once borrowers have waited behind eight orders within 2 s, and gives it back 2 s after the last such time.

## Wrong guesses

- That a borrower's sight, which is checked under the row's lock, is all that it needs. After a lost coordinator the order ahead may commit through the next one, and the sight then holds,
  although a reader has missed that order meanwhile. So a borrower must hear from the queue that lent to it.
- That a batch can be told its licence when its turn is handed out. The simulation ended the licence just before that in 2 of 3,000 seeds, and the batch then checked none.
- That every statement passes the router's one entrance. Pipelined ones can travel with the first, which may use no such table. Under a licence each now goes by itself.
