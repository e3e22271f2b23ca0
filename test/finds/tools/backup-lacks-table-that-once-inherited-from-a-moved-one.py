#!/usr/bin/python3
"""A backup has every row and sequence value after attempts to make a table inherit from a moved table of another group, and to give that
table a default on the first group's sequence. The control leaves those out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as fresh:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE orders (k bigint); CREATE TABLE invoices (k bigint); CREATE SEQUENCE numbers;
        INSERT INTO invoices SELECT nextval('numbers') FROM generate_series(1, 3)""")
    c("group", "create", "billing", "--owner", "billing", "--tables", "invoices,numbers")
    c.split("orders", "orders", "s1")
    if not CONTROL:  # a refusal of these is right too
        if answer(conn, "ALTER TABLE invoices INHERIT orders") == "ALTER TABLE":
            conn.execute("ALTER TABLE invoices NO INHERIT orders")
        answer(conn, "ALTER TABLE orders ALTER k SET DEFAULT nextval('numbers')")
        conn.execute("ALTER TABLE orders ALTER k DROP DEFAULT")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    query = "SELECT count(*), nextval('numbers') FROM invoices"
    got, expected = answer(connect(fresh), query), [(3, 4)]
    verdict(got == expected, f"the restore exited {restored.returncode}; rows and next number: expected {expected}, got {got}")
