# A panic in a commit or a timer ended the router

- **Found by:** A review. No input is known to cause one.
- **Showed as:** With a panic planted after a decision, in a cut or in a session's rollback, the process ended with all its sessions.
- **Cause:** Those run on goroutines of their own, which recovered from nothing. A schema change's commit that panicked would also have taken its mark off as if complete.
- **Fix:** [Each counts as a failure that is already survived](../untrusted-input.md#panics).
- **Cost:** None.
- **Test:** `TestAPanicOutsideAStatementEndsNoRouter`
