# Two tests that failed once

- **Found by:** The project's own records.
- **Showed as:** `TestBarrierIsPassedAgainOnANewPrimary` and `TestOneNowInEveryStore` each failed once, with no record of how. A pause of 0.2 s after
  `BEGIN` makes each fail every time, with `40001`. Neither then reads half a commit or two times.
- **Cause:** In the first, the router began the slow client's transaction in the first store, on a connection of those that are kept for lone
  statements. It took `BEGIN` for one. So another session's statement found none. The second needed a store's own time after such a pause, which is
  [an open bug](late-need-of-the-first-stores-time-gets-40001.md).
- **Fix:** `BEGIN` is no lone statement, and the guess is left out if it would have to wait for a connection. It waits up to 0.1 s for a lease, which an idle or starved router may lack. The second test now sends `BEGIN` with
  its statement, and checks the slow case by itself.
- **Test:** `TestBarrierIsPassedAgainAfterASlowBegin`, `TestOneNowInEveryStore`
- **Cost:** None.
