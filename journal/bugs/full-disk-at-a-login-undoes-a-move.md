# A full disk at a login undid a move

- **Found by:** An outside test of moves, run by a model, as a lead.
- **Showed as:** With the target's writes of its relation cache failing for 12 s, a copy ended with "the move failed and was undone".
- **Cause:** PostgreSQL reports that as `FATAL` with `XX000`, and the mover took every `XX` error for one that waiting does not cure. It took an I/O error, `58030`, for one too.
- **Fix:** Neither counts as a fault. The same run then waited, and ended well.
- **Cost:** A store whose logins fail so for good holds the move up until it is aborted. `status` shows the error.
- **Test:** `TestOnlyAnErrorThatKeepsComingIsAFault`.
