# A view read a partition under its caller's row security

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A total was 10 for 210.
- **Cause.** A plan lists a partition's root in its place, and only the root was asked for row security.
- **Fix.** The partitions are asked too, so the view is read as its owner.
- **Test.** `test/finds/sql/view-over-partition-takes-callers-row-security.py`.
