# A restore computed other values under the server's search_path

- **Found by** an outside test of the fixes to backups, run by a model.
- **How it showed.** `citext` was compared as text, with no error.
- **Cause.** [Emptying the path](../backup.md#the-order-and-the-path) caused it: only `ALTER DATABASE` was asked for the one to lend.
- **Fix.** The server's counts too, and so do extensions' schemas on a role's. A path that only the application sets cannot be known, so the backup warns if an argument's operators are off the path. One that gets such a value from a table is missed, as by `pg_dump`.
- **Test.** `test/finds/backup/restore-computes-other-values-under-the-servers-search-path.py`.
- **What failed.** On 18 the view then had other rows, since from 17 on a refresh has no path. So there the lent ones are taken back first.
