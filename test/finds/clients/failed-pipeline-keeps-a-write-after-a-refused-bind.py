#!/usr/bin/python3
# Expected to fail.
"""A session has a cursor WITH HOLD, and binds a portal of the same name outside a transaction, which gets 42P03 as in PostgreSQL. If its next transaction is a pipeline or a query string, that has no
BEGIN in the cursor's store. Each write there commits by itself, and stays when a later statement fails. There is no fault. Breaks P3 and T4.
Cause: session.bind in internal/router/front/extended.go calls surveyCursors with no BeginImplicit. So its participant is begun while Tx.State is NoTransaction, and rollBackKeepingIDs
in commit.go returns without forgetting it. CONTROL=1 gives the portal another name."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import SYNC, Client, bind, execute, parse, query, run

COUNTS = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM invoices)"


def left_behind(dsn: str) -> tuple[int, int]:
    client = Client(dsn)
    client.ask(query("DECLARE report CURSOR WITH HOLD FOR SELECT * FROM orders"))
    client.ask(parse("SELECT 1") + bind(portal="other" if CONTROL else "report") + execute("other" if CONTROL else "report") + SYNC)
    print(" ", client.ask(run("INSERT INTO orders VALUES (1)") + run("INSERT INTO invoices VALUES (NULL)") + SYNC))
    return connect(dsn).execute(COUNTS).fetchone()


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    expected, got = left_behind(reference), left_behind(router)
    verdict(got == expected, f"expected {expected} orders and invoices after the pipeline has failed, got {got}")
