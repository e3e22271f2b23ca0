# A LOCK from a row locked only the placeholder

- **Found by** an outside test of faults, run by a model.
- **How it showed.** The lock excluded nobody, and a job deleted a row that it had not copied.
- **Cause.** The store counted locks only if the word LOCK was in the code or an argument.
- **Fix.** It counts the strong ones whenever [the text is out of sight](../dynamic-reads.md), or any function locks a table.
- **Test.** `test/finds/sql/lock-from-a-row-locks-only-the-placeholder.py`.
- **Cost.** Two reads of `pg_locks`, about 1 ms each, for such statements.
