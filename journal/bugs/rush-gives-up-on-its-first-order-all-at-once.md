# A cold start's orders all became holders, if the first was slow

- **Found by:** `test/finds/sale/known-k39-first-orders-wait-when-checkout-reads-after-update.py`, twice on a busy machine.
- **How it showed:** The first orders took up to 15 s, and 13 failed. The second cold start, whose routers knew the checkout, took 0.6 s.
- **Cause:** A checkout that reads after its update may stay deferred only if it does not go on to write what it has read. A router's first such order locks its row and finds that out, while the others wait.
  They gave up after 1 s, all together, and those that had come before the rush was plain after 0.4 s. Each then had the hottest row for its 100 ms of payment.
- **Traced by** holding the first order up for 1.2 s, with a lock on the table that it writes last. That gave the same reasons in the metrics: 58 holders, 3 failed orders and a slowest of 3.2 s. With the fix there were 7, none and 1.7 s.
  The failed runs kept no log, so what slowed their first order is not known.
- **Fix:** Whether it is a rush is asked after the first 0.4 s. From 1 s on, the number that have given up doubles every 0.3 s.
- **Not tried:** Guessing that the table is not written. A wrong guess would fail all of those orders but one.
- **Test:** `TestARushGivesUpOnASlowPioneerAFewAtATime`.
- **Cost:** If no transaction of its kind commits, the last of a hundred waits 3.1 s and not 1.
