# Migration gets xx000 in a guard

- **Found by:** CI, in one of three runs of the seeded test of moves.
- **How it showed:** A migration got "cache lookup failed for index" within `cleave_own_handler_2`.
- **Cause:** By reading, and not reproduced: [that handler is volatile](../direct-reads.md), so it advances the command counter whenever a table's cache entry is rebuilt, also while an index is half changed.
- **Fix:** **Still open,** and not tried. The handler cannot be stable, or logical decoding crashes.
- **Test:** `moves/nothing-is-lost-at-any-step.py` is expected to fail for this alone, by a race. It goes on after that error, and a lost row, a failed command or a missed pause still fails the run.
- **Cost:** None.
