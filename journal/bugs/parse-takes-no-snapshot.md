# Preparing a query takes no snapshot

- **Found by:** Comparing the first statements of `REPEATABLE READ` transactions with one PostgreSQL.
- **Showed as:** A row that was committed between a driver's Parse and the first query. The snapshot is whole, and only later than PostgreSQL's.
- **Cause:** A Parse message does not count as a query. That is so with shared cuts off too.
- **Open.** Taking the cut there would change the first flight of every driver that prepares.
- **Test:** `test/finds/sql/parse-takes-no-snapshot.py`
