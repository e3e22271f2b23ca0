# A backup with hash partitions of an enum did not restore

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `violates partition constraint`.
- **Cause.** Labels get new OIDs, and rows were loaded straight into their old partitions.
- **Fix.** Under a table that is partitioned by hash, rows are loaded through the root.
- **Test.** `test/finds/operator/backup-with-enum-hash-partitions-does-not-restore.py`, which fails at 4c74281.
- **Cost.** None.
