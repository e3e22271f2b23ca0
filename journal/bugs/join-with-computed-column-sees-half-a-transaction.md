# A join with a computed column saw half a transaction

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** One answer in four was torn, if a `STABLE` function that reads a table was called as `a.balance` or `a::int`.
- **Cause:** The join looked for functions only in calls and operators, so this one read at a later moment than the fetches.
- **Fix:** It also counts fields, and the casts to a type that it names, from a built-in type or one of its tables'. At first any `::text` counted.
- **Test:** `test/finds/sql/join-with-computed-column-sees-half-a-transaction.py`.
- **Cost:** Such a join is refused where the plain call is. So is one with a column that has the name of such a function on another table's rows.
