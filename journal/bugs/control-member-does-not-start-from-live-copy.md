# A control member did not start from a copy of its disk that was taken while it ran

- **Found by** an outside test of the operator's tools, run by a model, with no log. It was then reproduced by copying the log a second before the database, or after it.
- **How it showed.** Only if that copy had to found the cluster, as when the other disks were lost, and its log was the older part: `adjusted commit index 718 exceeds the last WAL entry index 145`.
  Beside a working majority a member erases its disk, and joined each time.
- **Cause.** etcd does not start with a database that is ahead of its log.
- **Fix.** A founder first pads its log with empty entries, up to the last that the database has applied. A database file that is torn in itself still has to be [emptied](../../docs/runbook.md#faults).
- **Test.** `TestACopyWhoseLogIsOlderThanItsDatabaseFoundsTheCluster`.
