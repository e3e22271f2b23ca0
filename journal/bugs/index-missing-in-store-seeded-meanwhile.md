# A store seeded during a concurrent build lacked the index

- **Found by** an outside test of moves, run by a model.
- **How it showed.** `DROP INDEX` got 42704, and the group could not move to that store.
- **Cause.** The build listed the stores when it began, and seeding looked for builds only in the first store.
- **Fix.** The build's record in the first store waits for a seeding under way, and holds off a new one. The stores are listed after that.
- **Test.** `test/finds/moves/index-missing-in-store-seeded-meanwhile.py`, which fails at 4c74281.
- **Cost.** Each concurrent build, drop or rebuild takes one more connection to the first store, and two commits there.
