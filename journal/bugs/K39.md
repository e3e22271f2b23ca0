# A sale whose checkout reads after its update falls behind (open)

- **Found by:** The project's own records (K39 and K60), and an outside test of a sale, run by a model.
- **How it showed:** First orders, and a restock of three rows, waited until the sale's end.
- **Cause:** A request for a ticket passed a waiting holder whenever a batch was forming at the row. Each such ticket formed the next batch.
- **Fix:** Only a commit may join that batch. The transcript `tickets_do_not_starve_a_holder` shows it.
- **Still open:** Both scripts' checkouts read a price after their updates and then pay for 0.1 s. Answering them early gave wrong answers, so they
  are now holders: see [the design](../blind-deferral.md). They are served in order, but the hottest row serves 10 a second and is offered over 100,
  as on one PostgreSQL. Holders that wait 2 s beside a sale of batched orders are still refused with `40001` (K60).
- **Test:** `test/finds/sale/known-k39-first-orders-wait-when-checkout-reads-after-update.py` and `lock-of-several-rows-stalls-warm-sale.py`, expected
  to fail.
