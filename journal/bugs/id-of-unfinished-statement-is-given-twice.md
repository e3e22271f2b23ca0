# An id that a statement showed without succeeding was given twice

- **Found by** a model's reading of the [fix for open transactions](id-of-open-transaction-is-given-twice.md), and then reproduced.
- **How it showed.** A client takes an id from an error's text, or from a notice or the first rows of a statement that has not ended, and commits it in another store.
  The first store fails over within a fraction of a second, and gives the id again.
- **Cause.** Only a statement's success waited for its draws to be replicated.
- **Fix.** Once the database is split, each flush of the answer of a transaction that may have drawn waits for the same, in a lone statement too. If the draws are lost, the statement
  fails as if its connection had been. An error waits as well, and if it is too late for that it keeps its code and loses its text.
- **Not chosen.** A new primary could skip each sequence ahead. But nothing bounds how far the old one had got.
- **Test.** `test/finds/drivers/id-of-unfinished-statement-is-given-twice.py`, and [its siblings](id-of-any-answer-is-given-twice.md).
- **Cost.** Such a statement's rows go out in pieces of 256 kB, not 16. Each piece, each burst of notices and each error costs a round trip, or a replicated write after code that the router cannot see into.
