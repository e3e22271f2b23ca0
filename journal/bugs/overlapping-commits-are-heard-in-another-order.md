# A slow two-phase commit was heard ahead of one that had been seen without it

- **Found by** reading the project's own records.
- **Cause.** Notifications are ordered by a claim, which came before the commit's barrier and prepares.
- **Fix.** It comes just before the `COMMIT` is sent.
- **Left.** A commit that is slow [inside its store](../order-of-commits.md#notifications).
- **Test.** `test/finds/record/overlapping-commits-are-heard-in-another-order.py`.
