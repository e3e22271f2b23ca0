# A long answer began to stream before its refusal

- **Found by:** Reading, after [the same was fixed for flips](function-streams-old-copy-after-flip.md).
- **Showed as:** Dynamic SQL that read another store's sequence got `0A000`, but a client that takes rows or notices as they come had been shown the placeholder's value.
  The same went for a query that a migration gave other code, and for a `SERIALIZABLE` read whose table became crossed.
- **Cause:** Each of those checks follows its statement, and nothing tied the output to it.
- **Fix:** Every statement runs under one proviso, in `exec/vouch.go`. Before any part of an answer is sent, it makes the checks that can be made from outside. Where only the
  statement's own backend can tell, the whole answer waits for its end, in a temporary file beyond 4 MB. A refusal drops it. That also ends the limit of 64 MB during a flip.
- **Test:** `test/finds/core/long-answer-streams-before-its-refusal.py`. `TestSerializableShowsNothingOfALongAnswerThatItRefuses`.
- **Cost:** One small query when an answer passes 16 kB or has a notice. In a split database, dynamic SQL shows its rows and notices only when it ends, unless it is in a procedure that commits.
