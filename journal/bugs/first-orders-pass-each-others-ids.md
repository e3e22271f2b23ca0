# A sale's first orders failed with no fault

- **Found by:** The project's own records: a whole split under 2,000 orders/s had once failed 4 of about 140,000 orders.
- **How it showed:** On busy cores, about one cold start in two of the three blind checkouts gave `40001` to 1-25 orders of the ORM's, at `COMMIT`.
- **Cause:** An order draws all its ids at once, by the habit of its kind. Each router's first has no habit, and draws twice. A rival that drew in between passed it:
  one at a router that had learnt sooner, or any of its own router's, which stopped waiting for it after 0.4 s and then all passed each other.
- **Fix:** Nobody draws at the rows of such a pioneer until it is to commit, for up to 0.4 s. In a rush that is 1 s, as is the wait for its habit.
- **Other causes, from the code:** A flip waits for open orders, so none finds its table moved, and a move changes nothing that a table's digest covers. An order that is shown an id
  and stalls for 1 s is passed, as the manual says. One whose connection to the first store opens over 0.1 s after its `BEGIN` lacks that store's `now()`, which is a known issue.
- **Test:** The transcript `a_pioneer_draws_alone`. Seventeen cold starts on busy cores then had this failure in one, where the machine all but stood still.
  So did 2 of 12,000 orders in a split that ran 14 s behind. [That has been traced](slow-stores-use-up-a-tickets-second.md).
