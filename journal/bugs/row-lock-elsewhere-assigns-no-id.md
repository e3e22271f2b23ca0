# A row's lock in another store assigned no id

- **Found by:** An outside test.
- **Showed as:** After `SELECT ... FOR UPDATE` of a moved table, `pg_current_xact_id_if_assigned()` gave `NULL`.
- **Cause:** The question was refused only after a write in another store.
- **Fix:** It is refused after a lock there too.
- **Cost:** That includes `LOCK TABLE`, which takes an id only in its strongest mode.
- **Test:** `test/finds/clients/row-lock-elsewhere-assigns-no-id.py`
