#!/usr/bin/python3
"""A cursor, or a portal with a fetch size, whose function reads a table, does not go on reading the old copy after a flip.

CONTROL=1 leaves the flip out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict
from wire import SYNC, Client, bind, execute, parse, query

QUERY = "SELECT k, balance(k) FROM generate_series(1, 20) k"

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    conn, driver = connect(dsn), Client(dsn)
    conn.execute("""CREATE TABLE accounts (k int PRIMARY KEY, v int); INSERT INTO accounts SELECT generate_series(1, 20), 0;
        CREATE FUNCTION balance(i int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM accounts WHERE k = i); END'""")
    c("group", "create", "g", "--owner", "g", "--tables", "accounts")
    c("move", "g", "--to", "s1")
    conn.execute(f"BEGIN; DECLARE c CURSOR FOR {QUERY}; FETCH 10 c")
    driver.ask(query("BEGIN"))
    driver.ask(parse(QUERY) + bind(portal="p") + execute("p", 10) + SYNC)
    if not CONTROL:
        c("flip", "g")
    conn.execute("UPDATE accounts SET v = 7 WHERE k = 11")
    own = answer(conn, "FETCH 1 c")
    conn.execute("ROLLBACK")
    if not CONTROL:
        c("pause", "g")  # so that the old copy is sure to lag
    conn.execute("UPDATE accounts SET v = 9 WHERE k = 11")
    others = driver.ask(execute("p", 1) + SYNC)[0]
    verdict(own in ([(11, 7)], "ERROR 40001") and others in ("row 11|9", "ERROR 40001"),
            f"expected the transaction's own 7 and the acknowledged 9, got {own} and {others}")
