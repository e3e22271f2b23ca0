# A `SERIALIZABLE` transaction had two moments

- **Found by** outside tests of the core and of clients, run by models.
- **How it showed.** After a first query of no table it saw later commits. Its keys and large objects saw another moment than its tables. And `NOTIFY` took the snapshot, which in PostgreSQL it does not.
- **Cause.** Each store took its snapshot when the transaction first came there.
- **Fix.** The first query takes them on one cut: in every store if it names no table, and otherwise in those that keys link to its own, unless the transaction is read-only. Large objects count as tables of the first store. The router holds an early `NOTIFY`.
- **Test.** `test/finds/record/serializable-has-two-moments.py`, `test/finds/sql/serializable-takes-its-snapshot-late.py`.
- **Cost.** A cut, and a connection to each of those stores, as at `REPEATABLE READ`. It was not measured.
- **What failed.** At first a commit waited for a store that it had not used, and a slow cut closed the other stores to the transaction: `serializable-fails-with-a-store-that-it-never-used.py`, `serializable-waits-for-other-stores-writers.py`.
  An unused store now gets 250 ms. After 2.5 s with no cut the snapshots are taken apart, and only a key's check gets `40001`.
  That holds after `SET LOCAL` too, and a store that gives no connection is done without, after 5 s: `serializable-with-set-local-fails-beside-a-slow-commit.py`, `serializable-that-begins-beside-a-hung-store-fails.py`.
