# Functions of the log and of slots ran in any store

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** after a read of a moved table, `pg_current_wal_lsn` went back, and a new slot was made in that table's store.
- **Cause:** a statement with no table runs in the nearest store.
- **Fix:** it runs in the first, whose slots the catalog shows. One that also names a moved table still runs in that table's store.
- **Test:** `test/finds/clients/slot-functions-run-in-any-store.py`.
