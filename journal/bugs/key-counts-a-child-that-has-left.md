# Keys gave `23503` for rows that had changed

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A delete or `VALIDATE CONSTRAINT` failed for a child that had left its parent, and an insert missed a parent whose commit had been seen.
- **Cause.** `FOR KEY SHARE` neither fails nor waits for an update of a child's key. Children were read with no barrier, and the barrier before a key's one snapshot covered one table.
- **Fix.** The check tries `FOR SHARE` first, also at `SERIALIZABLE`. A child counts only after a barrier, and a snapshot's barrier covers its store.
- **Test.** `test/finds/record/delete-is-refused-for-a-child-that-has-left.py`, `test/finds/record/delete-is-refused-for-a-child-that-was-seen-to-leave.py`, `test/finds/record/validation-finds-an-orphan-beside-a-cascade.py`, `test/finds/record/serializable-insert-misses-a-parent-that-was-seen.py`.
- **Cost.** A delete that fails takes a barrier and one more round trip.
