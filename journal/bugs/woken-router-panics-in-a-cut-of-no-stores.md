# A woken router panicked in a cut of no stores

- **Found by:** A model, in [the record of a sale day](../outside-record.md), where it ended three clusters' runs.
- **How it showed:** A router that had been paused or cut off for longer than a lease crashed, if a `REPEATABLE READ` transaction began just as it came back. No answer was wrong.
- **Cause:** With every lease gone, that transaction misses every store, and its cut has no gate. Since 515726ad a cut's rest was counted from its first gate.
- **Fix:** A cut with no gate rests from its start, as it did before. The transaction gets `40001` when it uses a store.
- **Test:** `test/finds/record/woken-router-panics-in-a-cut-of-no-stores.py`.
