# A store that came back was never archived

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Its points were confirmed, and none restored.
- **Cause.** The stanza still held the earlier database, whose backup and log passed for the new one's.
- **Fix.** A point records each system identifier. A later store that finds its stanza taken gets another, and the first store refuses.
- **Test.** `test/finds/operator/points-of-a-store-that-came-back-cannot-be-restored.py`.
- **What failed.** `stanza-upgrade` was rejected: two clusters with one archive name would take the stanza from each other, and expire each other's backups.
