# A deferred trigger passes a deferred update

- **Found by:** A reading of the code for other reads beside pending statements.
- **How it showed:** It was not seen in use. Such a trigger ran when its store was prepared, before the batch had the row, and could miss the last
  holder's writes.
- **Cause:** Only triggers that touch foreign keys between stores kept a transaction out of a batch.
- **Fix:** Any deferrable trigger of a written table does.
- **Test:** `TestDeferringSeesTheTransactionsOwnWrites`.
- **Cost:** Such a transaction commits by itself.
