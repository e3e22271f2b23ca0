#!/usr/bin/python3
"""At REPEATABLE READ, an EXECUTE that finds no statement takes the transaction's snapshot. So does a write that is bound and not executed,
which also gets its error for a table that does not exist. CONTROL=1 sends a query in place of each."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import SYNC, Client, bind, parse, query

FIRST = {"EXECUTE": query("EXECUTE missing"), "Bind": parse("INSERT INTO missing VALUES (1)") + bind() + SYNC}


def play(dsn: str, first: bytes) -> list[str]:
    with connect(dsn) as writer:
        writer.execute("UPDATE orders SET n = 0")
        client = Client(dsn, timeout=120)
        client.ask(query("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s"))
        replies = client.ask(query("SELECT") if CONTROL else first)
        client.ask(query("ROLLBACK TO s"))
        writer.execute("UPDATE orders SET n = 1")
        replies += client.ask(query("TABLE orders"))
        client.end()
    return [reply for reply in replies if reply.startswith(("ERROR", "row"))]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    for each in dsn, reference:
        connect(each).execute("CREATE TABLE orders AS SELECT 0 AS n; CREATE TABLE invoices (n int)")
    c.split("g", "orders", "s1")
    got, expected = ({name: play(each, first) for name, first in FIRST.items()} for each in (dsn, reference))
    verdict(got == expected, f"expected {expected}, got {got}")
