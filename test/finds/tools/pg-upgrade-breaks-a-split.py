#!/usr/bin/python3
"""pg_upgrade of the first store is refused while a group follows, since it would switch on the own triggers of keys between stores. With no move under way
it works. After a later flip those keys hold, and pg_dump of that store is still refused.

CONTROL=1 leaves out pg_upgrade.
"""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from majors import pg_upgrade
from ops import adopted, newer_bin, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted(newer_bin()) as c:
    with connect(first) as conn:
        conn.execute("""CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
            CREATE TABLE invoices (id int PRIMARY KEY, of_order int REFERENCES orders)""")
    c.init(first)
    c.run()
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    c("move", "orders", "--to", "s1")
    if not CONTROL:
        c.stop()
        if "pg_upgrade would lose" not in (failure := pg_upgrade(first)):
            verdict(False, f"pg_upgrade in mid-move: {failure or 'done'}")
        c.run()
        c("abort", "orders")
        with connect(first) as conn:
            while answer(conn, "SELECT count(*) FROM cleave.stand_ins") != [(0,)]:
                time.sleep(0.1)
        c.stop()
        if failure := pg_upgrade(first):
            verdict(False, f"pg_upgrade with no move under way: {failure}")
        c.run()
        c("move", "orders", "--to", "s1")
    c("flip", "orders")
    got = [answer(connect(c.router()), f"INSERT INTO invoices VALUES ({n}, {n})") for n in (1, 3)]
    dump = subprocess.run([f"{newer_bin()}/pg_dump", first], text=True, capture_output=True)
    verdict(got == ["INSERT 0 1", "ERROR 23503"] and "does not own table" in dump.stderr,
            f"invoices of an order that exists, and of one that does not: {got}; pg_dump of the first store: {dump.stderr or 'done'}")
