# A write outlived an asynchronous commit that it had read (N12)

- **Found by:** a review of the claim that one PostgreSQL does the same, by a model.
- **Showed as:** a failover, or the crash of a store of one node, lost a direct client's row, as that client had risked. What another transaction had copied from it to another store stayed.
- **Cause:** a commit waited only for the external stores that it had read, and not for pipelined reads or a cursor's functions. A child's probe waited only where there were standbys.
- **Fix:** a transaction notes when it last read each primary. Before it commits a write elsewhere, a renewal of the lease that was sent after that must have succeeded there. It mostly has, unless the read was the last thing that it did.
- **A first version** missed a cursor whose function it could analyze. The test caught that in its second run, since a routine renewal can hide the fault.
- **Not chosen:** to wait only while a store has direct clients, since one can come and commit between two looks. To carry the wait over to the session's next transaction, since on one PostgreSQL a failover can come between the two as well.
- **Test:** `test/finds/stores/write-outlives-an-asynchronous-commit-that-it-read.py`, and `write-outlives-what-any-kind-of-read-saw.py`.
- **Cost:** such a commit waits for up to two renewals, which all sessions share, and so a busy router renews without a pause. It gets `40001` if that primary is lost between the read and the next renewal.
  The shop's sale at 1,000 orders/s showed no difference: in three runs each, a median of 24-27 ms before and 25-27 after, and a p99 of 46-71 and 48-62.
