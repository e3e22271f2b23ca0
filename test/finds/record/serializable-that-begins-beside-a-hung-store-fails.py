#!/usr/bin/python3
"""A SERIALIZABLE transaction uses one keyless table of the first store, just after another store has hung. It must go on (T11).
The control has no foreign key between two other tables."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    one = connect(c.routers()[0])
    one.execute(f"""CREATE TABLE notes (n int); CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, u int {"" if CONTROL else "REFERENCES users"})""")
    c.split("g", "orders", "s1")
    others = [connect(c.routers()[0]) for _ in range(6)]
    for other in others:  # so the router has no idle connection there
        other.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE orders")
    c.pause("s1-1")
    start = time.monotonic()
    got = [answer(one, sql) for sql in ("BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO notes VALUES (1)", "COMMIT")]
    verdict(got[-1] == "COMMIT", f"got {got} after {time.monotonic() - start:.1f} s")
