# The cancel by which a waiter gives way to a flip reached its client

- **Found by:** two outside tests of [that fix](flip-gives-up-beside-a-queue-for-a-row.md), run by models. No release had it.
- **Showed as:** `40001` for a waiter that had been sent a notice or rows. A function that caught `query_canceled` reported a timeout, and committed without its write.
- **Cause:** the router cancelled first, and only then asked whether the statement could run again.
- **Fix:** whichever of the cancel and the answer comes first shuts the other out. A statement whose functions may catch a cancel is left alone.
- **Test:** `flip-fails-waiters-that-were-sent-something.py`, `flip-fails-a-waiter-that-has-sent-rows.py` and `flips-cancel-is-caught-and-the-write-is-dropped.py`, in `test/finds/moves`.
- **Cost:** such waiters are slow writers to the flip, as before.
