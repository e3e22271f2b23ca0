# A store that had been down tore a snapshot

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A `REPEATABLE READ` transaction saw half of a transfer.
- **Cause.** A store that missed the cut was known only by not having begun, and a key's check or `LOCK` began it.
- **Fix.** It is marked, and the one function that begins a participant gives `40001`.
- **Test.** `test/finds/record/snapshot-is-torn-by-a-store-that-was-down.py`.
- **Cost.** None.
