# An id that a statement shows without succeeding is given twice (open)

- **Found by** reading the [fix for open transactions](id-of-open-transaction-is-given-twice.md), and then reproduced.
- **How it shows.** A client takes an id from an error's text, or from a notice or the first rows of a statement that has not ended, and commits it in another store.
  The first store fails over within a fraction of a second, and gives the id again.
- **Cause.** Only a statement's success waits for its draws to be replicated.
- **Not tried.** The same wait before each error, each notice and each 16 kB of rows would close it, at a replicated write for each notice of a `DO` block.
- **Test.** `test/finds/drivers/id-of-unfinished-statement-is-given-twice.py`, which is expected to fail.
