# A trigger that spans stores read its row by an old type

- **Found by:** A model, from one `22P02` in [the record of a sale day](../outside-record.md).
- **How it showed:** A transaction began in one store. A migration then dropped a column of another store's table and added one, and the transaction inserted there. The table's trigger got 7 for `NEW.paid`, where the row had 100, and that was committed.
- **Cause:** A row passes between stores as text, by position. A backend hears of schema changes only as its transaction begins or takes a new lock, and neither the copy nor a call locks the row's table.
- **Fix:** If the schema has changed since a participant began, it passes a barrier and takes a lock before the next copy or call. To lock the row's own table there could deadlock with a migration that waits for its owner. To give `40001` would fail transactions that PostgreSQL serves.
- **Test:** `test/finds/sql/spanning-trigger-reads-its-row-by-an-old-type.py`.
