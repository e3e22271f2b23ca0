#!/usr/bin/python3
"""A join across stores describes its columns with no table or column number. JDBC 42.5.5 then gives "" for getTableName(), unknown for
isNullable() and false for isAutoIncrement(). A client that keys a row by table and column gets other keys, and its two ids collapse into one.

Promise: T1 and E10 (JDBC's metadata); another input of result-names-wrong-column-after-dropped-column. Cause: the home's RowDescription is passed on,
and its tables are subqueries over arrays. The script does what getTableName() does. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int);
        INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (70, 1)""")
    if not CONTROL:
        c.split("g", "orders", "s1")
    cursor = conn.execute("SELECT c.id, o.id FROM customers c JOIN orders o ON o.customer = c.id WHERE o.id = %s", [70])
    got = {}
    for i, value in enumerate(cursor.fetchone()):
        table = answer(conn, "SELECT coalesce(min(relname::text), '') FROM pg_class WHERE oid = %s", [cursor.pgresult.ftable(i)])[0][0]
        got[f"{table}/{cursor.description[i].name}"] = value
    verdict(got == {"customers/id": 1, "orders/id": 70}, f"the row is {got}")
