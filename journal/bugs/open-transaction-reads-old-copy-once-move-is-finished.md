# An open transaction read the old copy once the move was finished

- **Found by:** An outside test, run by a model.
- **How it showed:** After `flip` and `finish`, dynamic SQL read a stale price, and committed it.
- **Cause:** The transaction had the table's lock, and so kept its plans. Scans by an index were counted only while some group was moving.
- **Fix:** [The old owner is asked](../departures.md). A transaction that has overlapped a hand-over drops its plans.
- **Test:** `test/finds/core/open-transaction-reads-old-copy-once-move-is-finished.py`.
- **Cost:** One `DISCARD PLANS` for such a transaction.
