# A flip backed off beside a procedure and a reader of `pg_sequences` (N50)

- **Found by:** a reading of the code, by a model, and then reproduced.
- **Showed as:** the flip did not end while both were open.
- **Cause:** a running procedure may draw without asking the fence, so the hand-over uses the sequences up at once. It locked each for that, and the reader's lock was in the way.
- **Fix:** without the lock, the hand-over draws once with a step of all that should be left. That fails if anyone has drawn since the fence. No rollback undoes it, so a flip that backs off returns to the values that the fence recorded.
  A backup could already have taken a used-up value between the hand-over and the copy's retirement. It now reads again; that was read, and has no test of its own.
- **Test:** `test/finds/moves/flip-cannot-lock-a-sequence-beside-a-procedure.py`, and `TestAHandOverUsesUpASequenceThatAnOpenTransactionHasRead`.
- **What is left:** a sequence within 100 million steps of its end still needs the lock, since draws could have used it up.
- **Cost:** a router's read of `pg_sequences` that overlaps a fence runs again, or gets `40001`.
