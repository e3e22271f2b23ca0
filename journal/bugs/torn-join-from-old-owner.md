# A join read the old owner beside a current table

- **Found by** an outside test that recorded requests under faults, run by a model.
- **How it showed.** Rows such as (615, 618), where both are always equal.
- **Cause.** A statement in one store was routed once, and could wait before it ran.
- **Fix.** The check of [the stale read](stale-read-from-old-owner.md), which lone reads of a moving group make too. It passes while the group is only fenced, so a flip fails no more reads than it must. A statement is also routed again if the view changed while it was being routed.
- **Test.** `test/finds/record/torn-join-from-old-owner.py`.
- **Cost.** The same.
