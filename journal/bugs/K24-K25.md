# Two tests that failed once (not reproduced)

- **Found by:** The project's own records.
- **Showed as:** `TestBarrierIsPassedAgainOnANewPrimary` and `TestOneNowInEveryStore` each failed once, with no record of how.
- **Cause:** Unknown. The first also fails if its failover takes over 3 s, when the barrier rightly gives `40001`.
- **Fix:** None. Each passed four runs of four on an overloaded machine.
- **Test:** Those two
- **Cost:** None.
