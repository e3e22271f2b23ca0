# A `TRUNCATE` of many partitions held a flip for minutes

- **Found by:** An outside test of moves, run by a model, as a lead: 332 s for 2,000 partitions.
- **Showed as:** With 1,000 on busy cores, one batch took 50 s. It kept each partition locked in the follower meanwhile, so DDL waited too.
- **Cause:** The batch reloaded all tables in its one transaction, and `cleave.writes_beside` looks at each of the transaction's locks for each table.
- **Fix:** Workers reload each table in a transaction of its own. That can be repeated even with no key, since the outbox asks for it until the position has moved.
  In single runs, sampled ten times a second, the reloads took 24 samples in place of 343. The flip took 42 s in place of 63; the rest is comparing and guarding 1,000 tables on busy cores.
- **Cost:** A subscriber of the follower gets a transaction for each table.
- **Test:** `TestReloadedTablesCommitOneByOne`.
