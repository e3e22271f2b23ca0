# A panic ended a process, or left a session's work half done

- **Found by** a review, by a model.
- **How it showed.** By reading only. No input is known that panics.
- **Cause.** Only a session's own goroutine recovered. It then gave its connections back to the pool, and left no stage of its statement.
- **Fix.** See [untrusted-input](../untrusted-input.md#panics).
- **Cost.** One deferred call for each statement.
- **Test.** `TestAPanicEndsItsSessionAndLeavesNothing`, `TestAHandlersPanicFailsOnlyItsCall`, and package `contain`'s.
