# A cascade deadlocked with a new child's writer (N82)

- **Found by** reading the project's own records.
- **How it showed.** `40P01` where PostgreSQL waits, if the child's writer went on to update the parent.
- **Cause.** Only a statement that named the parent's table gave its rows back while it waited.
- **Fix.** So does one that reaches it by a cascade within its store.
- **Test.** `test/finds/sql/cascade-deadlocks-with-a-new-childs-writer.py`.
- **Cost.** A savepoint, one round trip, and one for each key.
- **Still open.** `removal-deadlocks-with-a-new-childs-writer.py`. A function cannot be run twice. Starting over at `REPEATABLE READ` too passed that case, and was not kept:
  by reading, the search for new children would not know the savepoint's id in `xmax`, and give `40001` for rows that the transaction had deleted.
