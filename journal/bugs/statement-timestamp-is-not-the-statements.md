# `statement_timestamp()` was not the statement's

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** It differed from `now()` outside a transaction block, so the usual test for being in one was always true. One query string got several such times.
- **Cause:** A store takes that time at each message, and the router sends its own `BEGIN` first, and each statement by itself.
- **Fix:** It has a body, [as `now()` has](../time.md). The stores are told only where their own would show: in a string of several statements, in a lone simple query that also reads `now()`, and in a statement for several stores.
- **What is left:** A procedure that commits cannot be told, nor any store until cleave's user is a superuser. There a lone query's own text is put right, and code that compares the two times is refused. Sending such a `CALL` as a simple query would commit it before the router's checks. [Its portal's time now serves](procedures-first-statement-has-two-times.md) (N23).
- **Test:** `test/finds/sql/lone-statement-has-one-time.py` and `statement-timestamp-is-not-the-statements.py`.
- **Cost:** Up to two round trips for such a lone query.
