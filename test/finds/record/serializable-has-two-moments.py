#!/usr/bin/python3
"""A SERIALIZABLE transaction whose tables are in one store also has a snapshot in the first, of another moment. With no fault, a commit between the two
shows by half (P3, P4): to a foreign key after a query of no table, and in a large object. The control uses REPEATABLE READ."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

BEGIN = "BEGIN ISOLATION LEVEL " + ("REPEATABLE READ" if CONTROL else "SERIALIZABLE")

with cluster("shared,s1", nodes=1, routers=1) as c:
    one, other = (connect(c.routers()[0]) for _ in range(2))
    one.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int REFERENCES customers); CREATE TABLE bills (customer int REFERENCES customers);
        CREATE TABLE files AS SELECT lo_from_bytea(4242, 'old')::bigint AS body, 'old' AS version""")
    c.split("g", "orders,bills,files", "s1")

    one.execute(f"{BEGIN}; SELECT set_config('app.tenant', '1', true), now()")
    other.execute("INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1)")
    billed = answer(one, "INSERT INTO bills TABLE orders")
    one.execute("ROLLBACK")

    one.execute(BEGIN)
    version = answer(one, "SELECT version FROM files")
    other.execute("UPDATE files SET version = 'new'; SELECT lo_put(4242, 0, 'new')")
    body = answer(one, "SELECT encode(lo_get(4242), 'escape')")
    end = answer(one, "COMMIT")
    verdict(billed != "ERROR 23503" and body in (version, "ERROR 0A000", "ERROR 40001"),
            f"expected each order's customer to exist, got {billed}; expected the body of version {version}, got {body} and {end}")
