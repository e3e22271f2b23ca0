# A flip rolled back slow writers (K64)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** With a writer of 3 s always open, a flip gave them `40001`, and cut off sessions that had temporary tables or session locks.
- **Cause:** It was designed so. Uncommitted rows cannot be carried over, and waiting for those writers would stall the others past the promised 2 s.
- **Fix:** A flip or reversal fails nobody unless it has `--evict`. Without it, it waits 30 s for a gap, stalling nobody, or backs off 25 times, and then gives up
  and says what to do.
- **What failed:** A build that waited 3.5 s for open writers, and kept routers from undoing it, flipped with no error. It held every other writer for 2.8 s, and a
  longer writer would hold them longer. No flip can both fail nobody and keep the 2 s.
- **Test:** `test/finds/moves/flip-fails-no-slow-writer.py`. `flip-rolls-back-slow-writers.py` asks for a flip that succeeds as well, which only a stall of 3 s could
  give, and is still expected to fail. `TestAGroupThatIsNeverWithoutASlowWriterMoves` passes the flag.
- **Cost:** Such a group takes a second command to flip.
