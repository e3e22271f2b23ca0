# A notification overtook that of a commit which its sender had seen (N31)

- **Found by** reading the project's own records.
- **How it showed.** With a router stopped just after a commit, a client read that commit and notified in another store. A listener got the second notification first.
- **Cause.** Commits were ordered by stamps that follow them, and others can see a commit before its stamp.
- **Fix.** The claim that precedes each such commit now has the time, and orders it.
- **Test.** `TestNotificationFollowsThatOfACommitWhichItsSenderHasSeen`.
- **Cost.** None.
- **Left.** A procedure, or a transaction with deferred work, can learn of a commit after its claim, and a direct client has none. Those, and whatever is queued behind them, still go by their stamps. Two commits whose claims and commits overlap can be seen in one order and heard in the other.
  `test/finds/record/overlapping-commits-are-heard-in-another-order.py` forces that. No fix was built. A time taken before a commit fails that script, and one taken after it fails the test above.
  So it takes one lock over all such commits, as PostgreSQL has, and the loss of that lock's store would stop them in every other.
