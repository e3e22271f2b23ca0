# The test of a lone write's acknowledgement raced the router's lease

- **Found by:** a failure of `TestLoneWriteIsNotAcknowledgedBeforeItIsReplicated` on a busy machine, traced by a model.
- **How it showed:** The write got `40001`, where the test wants `08007`.
- **Cause:** The test paused the standbys while the write waited in its statement. If that took longer than a lease, the router rightly refused to commit. With a delay of 0.9 s it did so, and no row was stored.
- **Fix:** The write now waits inside its commit, on a deferred unique key. The assertion is the same, and holds with that delay too.
- **Cost:** None.
