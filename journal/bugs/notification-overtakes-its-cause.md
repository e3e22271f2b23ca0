# A notification overtook that of a commit which its sender had seen (N31)

- **Found by** reading the project's own records.
- **How it showed.** With a router stopped just after a commit, a client read that commit and notified in another store. A listener got the second notification first.
- **Cause.** Commits were ordered by stamps that follow them, and others can see a commit before its stamp.
- **Fix.** The claim that precedes each such commit now has the time, and orders it.
- **Test.** `TestNotificationFollowsThatOfACommitWhichItsSenderHasSeen`.
- **Cost.** None.
- **Left.** A procedure, or a transaction with deferred work, can learn of a commit after its claim, and a direct client has none. Those, and whatever is queued behind them, still go by their stamps. Two commits whose claims and commits overlap can be seen in one order and heard in the other.
  `test/finds/record/commit-that-is-slow-in-its-store-is-heard-too-early.py` forces that. A time taken before a commit fails that script, and one taken after it fails the test above.
  So it takes one lock over all such commits, as PostgreSQL has.
- **What failed.** `experiments/order/one-lock-for-notifications.patch` takes that lock in the first store, after the prepares, and claims under it. `overlapping-commits-are-heard-in-another-order.py` then passed.
  But `experiments/order/notifying_commits.py` fell from 815-1,013 commits a second to 148-212, in three samples of each build on three cores that other tests shared. While one store's standbys hung, a commit in the other took 2 s in place of 3 ms.
  Every commit that *may* notify would pay that, also one with dynamic SQL or a temporary table. Nor is it sound: a slow holder must lose the lock and may still commit, and batches, deferred work and direct clients do not take it. So it was not kept.
