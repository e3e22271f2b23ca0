# A change of a price failed the open orders that had read it

- **Found by:** Reading.
- **How it showed:** Those orders got `40001`, with no fault.
- **Cause:** A write waited for such orders only at its statement, and only if its router had heard of them. So it missed those that came before its commit,
  and those of the first 100 ms. A second write did not wait at all once the first had made the table unsteady.
- **Fix:** The wait is at the commit, and goes on for 1.5 s after a table turns unsteady. A table's first reader waits 150 ms for the news to spread.
  A direct client cannot be made to wait, and still fails them. The orders cannot be let through: two of them on one row say that the first had committed before the change.
- **Test:** `test/finds/hot/price-change-fails-open-orders.py`.
