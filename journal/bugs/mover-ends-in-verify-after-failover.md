# A mover ended while it verified indexes through a power loss

- **Found by** `TestPowerLoss`, before the change that caused it was released.
- **How it showed.** A mover panicked when its store came back.
- **Cause.** The check of indexes read the session's schema, which a new session lacks until its first batch.
- **Fix.** It takes the table from a batch, as the comparison of rows does.
- **Test.** `TestPowerLoss` in `test/e2e`, when the fault falls in a verification. No test aims at that window.
- **Cost.** One batch for each table that is verified.
