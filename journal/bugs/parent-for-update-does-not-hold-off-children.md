# FOR UPDATE on a parent did not hold off children

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** "Lock the folder, count no files, delete it" cascaded to a file whose insert had been acknowledged.
- **Cause.** A child takes only an advisory lock in its own store, and only deletes took the other side.
- **Fix.** A statement that locks parents takes it too. [Locks on parents](../parent-locks.md) has the design and the options.
- **Test.** `test/finds/sql/parent-for-update-does-not-hold-off-children.py`; `TestRacesMatchPostgreSQL`.
- **Cost.** About four more round trips for such a statement, and the children's stores join its commit. Children and other locks pay nothing.
