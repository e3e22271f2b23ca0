# `statement_timestamp()` was not the statement's (open for stored code and for strings of several statements)

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** It differed from `now()` outside a transaction block, so the usual test for being in one was always true. One query string got several such times.
- **Cause:** A store takes that time at each message, and the router sends its own `BEGIN` first, and each statement by itself.
- **Fix:** In the text of a simple query that is a whole transaction, reads both times and writes nothing, the router writes `CURRENT_TIMESTAMP` for it. In the extended protocol PostgreSQL's own two differ too.
- **What is left:** The rewriting reaches no function or default, so the finder's script still fails on its last case. The built-in function would need a body in SQL, as `inet_client_addr()` has, and
  a signed setting before each such statement. That was not coded: it changes a built-in function for everyone, and takes every lone write with such a default off its one round trip.
- **What failed:** Rewriting writes too made a value in the text differ from a default's in the same row.
- **Test:** `test/finds/sql/lone-statement-has-one-time.py`. `statement-timestamp-is-not-the-statements.py` is expected to fail.
- **Cost:** Such a query is parsed each time.
