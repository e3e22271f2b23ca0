# A standby showed commits in another order

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** one read had A without B, and another B without A.
- **Cause:** a standby shows commits in the log's order, and a primary as their backends wake.
- **Fix:** a read is bound, which takes its snapshot, and runs only if that equals a snapshot of the primary. See [the options](../standby-reads.md).
- **Test:** `test/finds/record/standby-read-shows-commits-in-another-order.py`.
- **Cost:** beside a store that is never without a commit under way, reads run on the primary.
