#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""An error under a savepoint stops PostgreSQL's transaction_timeout, but another store still ends the session. Breaks T1."""
from pair import pair
from rig import answer

with pair("CREATE TABLE cart (id int); CREATE TABLE a_order (id int CHECK (id > 0))", s2="") as p:
    for conn in (p.theirs, p.ours):
        conn.execute("BEGIN; INSERT INTO cart VALUES (1); INSERT INTO a_order VALUES (1)")
        answer(conn, "SET LOCAL transaction_timeout = '5s'; TABLE cart; SAVEPOINT s; INSERT INTO a_order VALUES (0)")
        conn.execute("ROLLBACK TO s")
    for sql in ("SELECT FROM cart, pg_sleep(5.5)", "SELECT current_setting('transaction_timeout') FROM cart", "COMMIT"):
        p.compare(sql, may_refuse=False)
    p.finish()
