# A join with no rows needed no privilege on a column

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** No rows, in place of `42501`.
- **Cause.** Only a table's fetch names its columns to a store, and one with no keys was skipped.
- **Fix.** A skipped fetch is sent with `LIMIT 0`.
- **Test.** `test/finds/sql/join-with-no-rows-needs-no-column-privilege.py`.
- **Cost.** One round trip for such a join in a busy store.
