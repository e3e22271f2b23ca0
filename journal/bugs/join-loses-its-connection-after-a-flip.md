# A join lost its connection after a flip

- **Found by:** The sale day's benchmark. It was never released.
- **How it showed:** Clients that read order pages during a split were disconnected, and the router logged a panic.
- **Cause:** A shape whose parties keep failing has none for a while. A tally took for granted that its statement had joined one.
- **Fix:** Such a statement goes on to its cut.
- **Test:** `TestTalliesWhosePartiesKeepFailing` in `test/differential`.
