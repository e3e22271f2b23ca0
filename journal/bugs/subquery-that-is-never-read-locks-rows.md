# A subquery that was never read locked rows

- **Found by** reading the code, by a model.
- **How it showed.** `UPDATE ... WHERE id = 9 AND EXISTS (SELECT ... LIMIT 3 FOR UPDATE)` locked three rows where PostgreSQL locks one, and an unused CTE locked three where it locks none.
- **Cause.** The test of a guessed `LIMIT` runs the locking select ahead of its statement. It did so for any select inside a write.
- **Fix.** Only for one that the write joins, or compares a column with.
- **Not a bug.** `(SELECT ... FOR UPDATE) s JOIN t ... LIMIT 1` locked ten rows where PostgreSQL locked one, and a like query locked one where PostgreSQL locked ten. That follows the plan on one server too. A refusal was rejected, since ORMs add `LIMIT 1` to ordinary queries.
- **Test.** `test/finds/sql/subquery-that-is-never-read-locks-rows.py`.
- **Cost.** The other forms fetch all their rows.
