# A function missed the session's prepared statement, cursor or large objects

- **Found by:** an outside test of clients and SQL, run by a model.
- **How it showed:** Under a handler, dynamic `EXECUTE` of a prepared statement and `FETCH` from a cursor in another store gave the handler's answer. A moved table's trigger, or an `UPDATE` of it, counted no rows in `pg_largeobject_metadata`.
- **Cause:** Only the router has the statements. It looked for a cursor's name only in the client's text and values. Large objects were known only by their functions.
- **Fix:** The router refuses before the function runs, so no handler sees it: if its strings may name one of the session's statements or a cursor elsewhere, or if it catches errors and uses a cursor whose name the client has not given. A read of `pg_largeobject` or its metadata counts as a use of large objects, so `check` blocks the move.
- **Test:** `test/finds/sql/function-misses-statement-or-cursor.py`.
- **Cost:** A function that computes a statement's name is refused in any session that has used `PREPARE`. One more round trip to each store, when such a function runs while another store may hold a cursor. A text that comes whole from a table [is still not seen](stored-text-misses-prepared-statement.md).
