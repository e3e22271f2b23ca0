#!/usr/bin/python3
"""Under default_transaction_read_only, a REPEATABLE READ READ WRITE transaction cascades to a child that is younger than some open transaction.
It gets 40001 at every try (P7). The control leaves the default alone."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    one, old = (connect(c.routers()[0]) for _ in range(2))
    one.execute("""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE orders (id int PRIMARY KEY, u int REFERENCES users ON DELETE CASCADE)""")
    c.split("g", "orders", "s1")
    old.execute("BEGIN; INSERT INTO orders VALUES (0)")
    one.execute("INSERT INTO orders VALUES (1, 1)")
    one.execute(f"SET default_transaction_read_only = {not CONTROL}")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE")
    got = answer(one, "DELETE FROM users")
    verdict(got == "DELETE 1", f"expected DELETE 1, got {got}")
