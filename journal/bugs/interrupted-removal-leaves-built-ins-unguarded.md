# An interrupted removal left setval unguarded

- **Found by** an outside test of the latest fixes, run by a model.
- **How it showed.** After a later move, ids came twice.
- **Cause.** `cleave.let_go`, which was new, committed the original bodies of all built-ins.
- **Fix.** It does so only for those that cleave replaces again. A statement that uses another at the instant of the removal can fail.
- **Test.** `test/finds/operator/interrupted-removal-leaves-built-ins-unguarded.py`.
