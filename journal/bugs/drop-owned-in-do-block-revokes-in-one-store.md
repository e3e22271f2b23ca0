# DROP OWNED in a function revoked in one store

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** The catalog said that the role had lost its privileges, but it still read and wrote a moved table.
- **Cause.** A `DROP` was recorded from `sql_drop`, which does not fire if nothing is dropped.
- **Fix.** `DROP OWNED` is recorded at `ddl_command_end`, whatever it has changed.
- **Test.** `test/finds/sql/drop-owned-in-do-block-revokes-in-one-store.py`, which fails at 4c74281.
- **Cost.** None.
