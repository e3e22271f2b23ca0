# A deferred key that waited for a row kept every cut from being taken

- **Found by** a load of mixed readers, written to try [the readers' new cuts](two-stores-show-commits-in-opposite-orders.md), and by an outside test of that fix, run by a model.
- **How it showed.** Commits and reads stalled for a second or two, and `REPEATABLE READ` got `40001` for as long as the row was held. Since that fix, so did `SERIALIZABLE` after a `SET LOCAL`.
- **Cause.** A commit took the gate, and only then did PostgreSQL check its deferred keys.
- **Fix.** They are checked just ahead of the gate, in the same flight. Such a `SERIALIZABLE` transaction also does without a slow cut if its store is still.
- **Test.** `TestDeferredKeyThatWaitsKeepsNobodyFromACut`, `TestSerializableSnapshotDoesWithoutACutThatCannotBeHad` and `test/finds/record/serializable-read-waits-for-anothers-deferred-key.py`.
- **Cost.** Two more statements in such a commit's flight.
- **Left.** A transaction with only a deferred `UNIQUE` (`serializable-read-waits-for-a-deferred-unique.py`), or with a deferred trigger, dynamic SQL or DDL still waits inside the gate.
