#!/usr/bin/python3
# Judges time.
"""A SERIALIZABLE transaction uses one keyless table of the first store, just after another store has hung. Its router has no free connection
to that one. It must wait only until the lease has run out, and not for the 5 s of a login.

The control has no foreign key between two other tables."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

WORK = ("BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO notes VALUES (1)", "COMMIT")

with cluster(nodes=1, routers=1) as c:
    client = connect(c.routers()[0])
    client.execute(f"""CREATE TABLE notes (n int); CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, u int {"" if CONTROL else "REFERENCES users"})""")
    c.split("g", "orders", "s1")
    others = [connect(c.routers()[0]) for _ in range(6)]
    for other in others:
        other.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE orders")
    c.pause("s1-1")
    began = time.monotonic()
    got = [answer(client, sql) for sql in WORK]
    took = time.monotonic() - began
    verdict(got[-1] == "COMMIT" and took < 4.5, f"got {got} after {took:.1f} s")
