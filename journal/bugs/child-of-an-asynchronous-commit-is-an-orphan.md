# The child of a direct client's asynchronous commit was an orphan (N12)

- **Found by:** A review of the claim that one PostgreSQL does the same, by a model.
- **How it showed:** A failover lost the parent, as its client had risked, and kept its child in another store. One PostgreSQL would lose both.
- **Cause:** Only in an external store did a child's probe [wait for a young parent](../signals.md#external-stores).
- **Fix:** It does in every store, unless the parent is the transaction's own. A write that has only read such a row [waits too](write-outlives-an-asynchronous-commit-that-it-read.md).
- **Test:** `test/finds/stores/child-of-an-asynchronous-commit-is-an-orphan.py`.
- **Cost:** A child whose parent is younger than the last renewal of a lease, or than the store's oldest open transaction, waits for a shared replicated write.
