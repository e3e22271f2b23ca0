# SERIALIZABLE finds a newer parent for its own key

- **Found by** a model, in reading the fix of [its kind](serializable-shows-a-later-snapshot-than-it-read.md).
- **How it showed.** After `ADD FOREIGN KEY ... NOT VALID`, an insert was accepted whose parent was newer than the transaction's snapshot.
- **Cause.** A transaction that had run DDL was spared the test that both stores show one moment, for the sake of a new key's validation. That is refused on a snapshot in any case.
- **Fix.** It is no longer spared. It gets `40001` once, and then begins on a cut. A case of `serializable-keeps-one-moment-in-every-store.py` had needed no second attempt only through this bug.
- **Test.** `test/finds/sql/serializable-finds-a-newer-parent-for-its-own-key.py`.
