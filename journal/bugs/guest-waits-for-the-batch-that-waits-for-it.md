# A guest waits for the batch that waits for it (N63, N89)

- **Found by** `shop chaos --sale --rate 500 --seed 1 --pairs 0 --targets primary`, on ten cores. After 5 of 26 faults some orders took over 2 s, and up to 2.7 s, although routers had the new primary after 0.9-1.1 s.
- **How it showed.** The backlog was served in bursts, 0.3-1 s apart, and each began just as a cancellation of an order committed. A dump of the queue showed those cancellations with one row each, asking for the next, while every order was in a batch that was ready.
- **Cause.** A transaction that had locked one row of a table could not lock another as a guest. It asked as any holder does, and so waited for that row's batches. Those waited for it, for the 100-250 ms that a guest may stay.
  A failover gathers several such transactions, and their waits followed one another. It happened with no fault too.
- **Fix.** A guest takes its further rows as a guest. Where it cannot, as when it changes a key, the batches give way to it after 10 ms.
- **Tests.** `TestABatchGivesWayToAGuestThatWaitsForIt`. The second rows of `test/finds/hot/amendment-goes-between-open-orders.py`.
- **Cost.** One more round trip for each further row.
- **Wrong guess.** That the second after a promotion went to cold backends. The batches that ended it took 20-70 ms.
