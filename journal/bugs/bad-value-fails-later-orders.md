# One order's bad value failed the orders behind it

- **Found by:** A script that ran a sale through flips, with a probe whose insert did not fit its column.
- **How it showed:** Other orders got `40001` at `COMMIT`, sometimes half a second later, so that a reversal took the blame.
- **Cause:** A failed rehearsal made its transaction a holder, so that the statement could raise its own error. A holder passes every later ticket on its row.
- **Fix:** With a ticket in hand, an insert whose rehearsal has met a bad value runs by itself, as a duplicate does.
- **Test:** `test/finds/hot/bad-value-fails-later-orders.py`.
