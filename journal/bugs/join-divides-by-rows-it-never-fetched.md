# A join divided by a count of rows that it had not fetched

- **Found by** an outside test of the core, run by a model.
- **How it showed.** `22012` at `REPEATABLE READ`, though no count was 0.
- **Cause.** The lines were fetched only for the orders that mattered, but the home ran the condition for all.
- **Fix.** Beside a condition that can fail on a subquery's result, such a table is read as fetched. If it is written or locked, a `CASE` keeps the condition from its other rows.
- **Left.** By reading, the second needs a key of a usual type, and neither covers a select list that PostgreSQL evaluates ahead of a join.
- **Test.** `test/finds/sql/join-divides-by-rows-it-never-fetched.py`.
- **Cost.** Those statements fetch more columns.
