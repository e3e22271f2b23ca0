# A write across stores stored rows of two moments

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** One row in five, if the target's default called a `STABLE` function or its rule read a table. A view's `CHECK OPTION` failed falsely.
- **Cause:** Only the functions in the statement's text were refused. The rest read under the final statement's snapshot, which is later than the cut.
- **Fix:** Defaults, checks, rules and views that read other tables are refused alike. At first so were those that the write does not run, as a second outside test showed.
- **Test:** `test/finds/sql/write-across-stores-stores-half-a-transaction.py`.
- **Cost:** Such a write needs `REPEATABLE READ`. [Policies](policy-of-write-across-stores-sees-a-later-moment.md) are still open.
