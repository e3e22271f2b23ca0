# A sale's first borrower relies on a read from before its table was marked

- **Found by:** A crowd of locking checkouts on a cold cluster, in two runs of two.
- **How it showed:** One order got `40001` with no fault, and the table's loans stopped for 2 s.
- **Cause:** A borrower reads its row while it asks for the loan, and keeps that if the queue has let nobody in since. But until the table is marked, others lock it without asking the queue.
- **Fix:** The queue vouches only for the time since the mark, and lends nothing without one.
- **Test:** None of its own, since it takes a commit within one round trip. `TestRushesThroughFaults` starts cold, and limits retries.
