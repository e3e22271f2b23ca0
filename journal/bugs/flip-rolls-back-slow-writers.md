# A flip rolled back slow writers (K64)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** With a writer of 3 s always open, a flip gave them `40001`, and cut off sessions that had temporary tables or session locks.
- **Cause:** It was designed so. Uncommitted rows cannot be carried over, and waiting for those writers would stall the others past the promised 2 s.
- **Fix:** A flip or reversal fails nobody unless it has `--evict`. Without it, it waits 30 s for a gap, stalling nobody, or backs off 25 times, and then gives up
  and says what to do.
- **Test:** `test/finds/moves/flip-rolls-back-slow-writers.py`. It used to ask for a flip that succeeds with no error, which only a stall of 3 s could give. It now
  asks for no error, and a flip that succeeds or says why not. `TestAGroupThatIsNeverWithoutASlowWriterMoves` passes the flag.
- **Cost:** Such a group takes a second command to flip.
