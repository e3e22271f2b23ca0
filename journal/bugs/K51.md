# A statement that failed to fail could cut a message in two

- **Found by** reading, in [the split of the router](../transaction.md#what-it-turned-up).
- **How it showed.** A client got a malformed `DataRow`.
- **Cause.** The place at which to take the statement's answer back was noted before an earlier answer was put in ahead of it.
- **Fix.** It is noted afterwards.
- **Test.** `TestStatementThatFailsToFailLeavesEarlierAnswersWhole`, which gets "DataRow body is invalid" with the old order.
