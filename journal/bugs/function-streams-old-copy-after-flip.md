# A function's stale rows were sent ahead of its error

- **Found by:** Reading, when [departures](../departures.md) were built.
- **Showed as:** A function that ran through a flip read the old copy, and its statement got `40001`. But a client that takes rows or notices as
  they come had been shown the stale values by then.
- **Cause:** The router confirmed a statement only at its end, and kept the rows that came ahead of an error.
- **Fix:** Each flush of an answer is confirmed too, and what is unsent goes with a failed confirmation. So a statement that has shown nothing yet
  runs again in the new owner. Dynamic SQL can be cleared only by its own backend, so its answer gathers until it ends, up to 64 MB. The check that
  a statement's tables were watched throughout had the same gap, and is closed in the same way.
- **Test:** `test/finds/core/function-streams-old-copy-after-flip.py`
- **Cost:** No round trip without a flip, since the lease rules one out.
