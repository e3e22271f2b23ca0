# A sale whose checkout reads after its update fell behind without bound

- **Found by:** The project's own records (K39 and K60), and an outside test of a sale, run by a model.
- **How it showed:** First orders, and a restock of three rows, waited until the sale's end.
- **Cause:** A request for a ticket passed a waiting holder whenever a batch was forming at the row. Once such checkouts had become holders
  (see [the design](../blind-deferral.md)), the hottest row served 10 a second and was offered over 100, and holders were refused only beside batched orders.
- **Fix:** Only a commit may join a forming batch. A holder is refused after 1.3 s if a crowd waits to run the same statement. A restock is in no crowd,
  and all ahead of it leave within that time. A holder's wait now counts from its approach, which had let one in a sale wait twice for 2 s.
- **Tried:** Counting the crowd only at the moment of refusal left the last 47 to wait for 4 s. Counting all holders as one crowd would refuse the restock too.
  Counting the 1.3 s from `BEGIN`, with the client's own pauses, does not mend the cold start: its slowest order took 2.1 s against 2.5 on six cores, and 5.5 s on three. It would also refuse a slow client
  after 0.3 s in a crowd, so it is not kept.
- **A cold start (N71):** The scripts' pgbench runs 100 clients in one thread, which stops them all, with the rows that they hold, while one prepares a statement. Their read has since become one that
  leaves an order batched, so they hold no row. On four cores their slowest order took 0.8 s in four runs, and 43e2907f passes the first too.
- **With the read in a subquery** the orders are holders again, and the slowest of a 5 s load took 5.0 s. On one PostgreSQL it took 23 s, though that placed 413 orders against 128.
- **Later:** Holders are [no longer refused](../lines.md). The slowest of that load takes 10-12 s on shared cores, which is the row's own line, and none fails.
- **Test:** `test/finds/sale/holders-that-do-not-fit-are-refused.py`, `first-holders-wait-while-clients-prepare.py` and the transcript `tickets_do_not_starve_a_holder`.
  `known-k39-first-orders-wait-when-checkout-reads-after-update.py` and `lock-of-several-rows-stalls-warm-sale.py` cover the start.
