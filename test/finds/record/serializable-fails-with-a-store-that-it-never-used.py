#!/usr/bin/python3
# Judges time.
"""SERIALIZABLE transactions use one keyless table of the first store. Another store hangs, and then dies. They must go on (T11).
The control has no foreign key between two other tables."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    one, two = (connect(c.routers()[0]) for _ in range(2))
    one.execute(f"""CREATE TABLE notes (n int); CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, u int {"" if CONTROL else "REFERENCES users"})""")
    c.split("g", "orders", "s1")
    for conn in one, two:
        conn.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO notes VALUES (1)")
    c.pause("s1-1")
    start = time.monotonic()
    got = [answer(one, "COMMIT")]
    waited = time.monotonic() - start
    c.resume()
    c("dev", "stop", "s1-1", "--dir", c.dir)
    got += [answer(two, sql) for sql in ("SAVEPOINT a", "ROLLBACK TO a", "COMMIT")]
    verdict(waited < 3 and got == ["COMMIT", "SAVEPOINT", "ROLLBACK", "COMMIT"], f"the first commit took {waited:.1f} s; got {got}")
