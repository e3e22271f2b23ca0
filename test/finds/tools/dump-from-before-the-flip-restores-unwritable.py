#!/usr/bin/python3
"""A pg_dump of the first store, taken while a group follows, restores as the runbook says into a database that takes orders and keeps its keys.

CONTROL=1 dumps before the move.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, restore, server
from rig import CONTROL, PG_BIN, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as spare, adopted() as c:
    with connect(first) as conn:
        conn.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
            CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customers)""")
    c.init(first)
    c.run()
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    if not CONTROL:
        c("move", "orders", "--to", "s1")
    subprocess.run([f"{PG_BIN}/pg_dump", first, "--file", c.dir / "dump.sql"], check=True)
    (done := restore(spare, c.dir / "dump.sql")).check_returncode()
    assert "cannot define statistics" not in done.stderr, done.stderr
    restored = connect(spare)
    restored.execute("DROP SCHEMA cleave CASCADE")
    got = [answer(restored, f"INSERT INTO orders VALUES ({n}, {n})") for n in (1, 2)]
    verdict(got == ["INSERT 0 1", "ERROR 23503"], f"orders of a customer who exists, and of one who does not: {got}")
