# An update took quadratic time after a wait

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** 7,000 rows took over 38 s in place of 1 s.
- **Cause.** [The test of a row's versions](delete-takes-row-inserted-after-it-began.md) read all fetched rows for each changed one.
- **Fix.** The last versions of all fetched rows are worked out once, and hashed.
- **Test.** `test/finds/sql/update-from-takes-quadratic-time-after-a-wait.py`.
- **Cost.** Rows that change again after that are still looked for one by one.
