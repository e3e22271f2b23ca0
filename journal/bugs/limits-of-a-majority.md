# N11, N33, N47, N57: limits of a store

A model found these by reading the project's records.

- **N11, most disks lost or old.** A commit is acknowledged once a majority has it, so that one node's loss stops nothing. If exactly those disks go, no copy is left, and no program can mend that. PostgreSQL with `ANY 1` of two standbys loses the same.
  `TestLossOfMostDisksNeedsAnOperator` loses two, and the store then waits for `--trust-disk`. An external store's failover is not cleave's to steer. Torn blocks were not tried.
- **N47, a restart beside a lost node.** Say A is down, and B restarts. B's disk may be an old copy that lacks a commit which only A and B had. Neither B nor C can tell that from a plain restart, so to elect would risk that commit. Nor may C go on as the primary: for all that it has heard, A and B have held a term of their own meanwhile. Any rule that serves here loses that commit there.
  `TestNodeThatForgotHasNoVote` and `TestAfterAPowerLossTheGroupWaitsForEveryNode` hold the store to this.
- **N57, the stall of handing over unlogged tables.** Their rows are on one disk, and whole only after the shutdown. To serve sooner is to empty them. One PostgreSQL is down for its whole shutdown too.
  The time of the copy is cleave's own, and to shorten it was not tried.
- **N33, clocks that differ in rate by over 10%.** Not reproduced: libfaketime does not reach a Go program's clock, and a time namespace cannot change its rate. By reading, writes do not rest on clocks, since the store checks each epoch and a deposed primary
  gets no majority. A read does: a router with a slow clock would trust its lease for too long. One PostgreSQL does worse with perfect clocks: after a promotion, the old primary gives stale reads for as long as it runs ([`experiments/limits`](../../experiments/limits/one_postgres.py)). Only a replicated write after each read would close that.
