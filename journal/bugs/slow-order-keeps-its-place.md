# An order lost its place at a hot row for its age alone (N68, N70)

- **Found by:** The project's own records, and outside tests on saturated cores, run by a model.
- **How it showed:** An order that had been shown an id got `40001` at `COMMIT`, if it took over 1 s, or 0.25 s behind a slow guest. So did one whose key a second order had waited 1 s for.
- **Cause:** Timers stood in for a deadlock detector.
- **Fix:** [Renewals](../renewals.md), which also has the cost and what is left.
- **Test:** `test/finds/hot/slow-order-keeps-its-place.py`.
