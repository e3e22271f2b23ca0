# A `SERIALIZABLE` transaction that was read-only under a savepoint had two moments

- **Found by** an outside test of faults, run by a model.
- **How it showed.** Once the savepoint had ended, a key accepted a parent in another store that was newer than the snapshot.
- **Cause.** A transaction that was read-only at its first query took no other store's snapshot. And a key's check trusted any store that nothing had marked as apart.
- **Fix.** A mode that was set under an open savepoint does not count. A savepoint alone does not bring a cut, since some drivers make one for each statement.
  A key is now checked only in a store whose snapshot is known to be of the same cut. That also covers a key that another session adds meanwhile, which gives `40001`.
- **Left.** A transaction that has itself changed the schema checks a key in a store that it had left out on that store's later snapshot. A migration is seldom run again, so `40001` would do it more harm.
- **Test.** The script of this name, and `serializable-keeps-one-moment-in-every-store.py`, in `test/finds/sql`.
