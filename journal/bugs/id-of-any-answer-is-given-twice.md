# Other ways to be shown an id that was then given twice

- **Found by** a model, which tried each way that [the same bug](id-of-unfinished-statement-is-given-twice.md) could show.
- **How it showed.** By the first rows of a long answer, and by the error of a lone statement, of a commit, and of a statement after a savepoint.
- **Cause, fix and cost.** Those of that bug.
- **Missed at first,** as an outside test's reading found: the rows ahead of a timeout, which are now dropped, and a `RAISE` with a code of a class that is not waited for.
- **Disproved.** A suspended portal, a join, and a lone draw in dynamic SQL were suspected too. All three already waited, and are kept as cases.
- **Test.** `test/finds/drivers/id-of-any-answer-is-given-twice.py`.
