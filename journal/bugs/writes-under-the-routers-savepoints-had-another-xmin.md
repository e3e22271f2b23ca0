# Writes under the router's savepoints had another xmin

- **Found by:** Reading the rest of the code that had [an update run ahead](update-ahead-had-another-xmin.md), and then every `SAVEPOINT` that a router sends.
- **How it showed:** `xmin = pg_current_xact_id()::xid` was false of a row that the transaction had just written.
- **Cause:** Six paths kept a write that had run under a savepoint: an insert ahead of its barrier, pipelined parents, a change of a parent's key, a write that locks parents, one that reads a moving table, and a write across stores under a policy.
- **Fix:** Only a hot row's holder inserts ahead, so any other insert after its parent waits for a barrier again. The write that locks parents never rolled back, and has no savepoint. The rest [claim](../xmin.md) their tables first, and go without the savepoint if `xmin` has been read. A `DELETE` that leaves no row claims nothing.
  The claim is not a batch's, which would refuse computed SQL in all of the store's procedures.
- **Test:** `test/finds/sql/insert-ahead-has-another-xmin.py`.
