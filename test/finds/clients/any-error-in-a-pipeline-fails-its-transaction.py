#!/usr/bin/python3
"""A message of the extended protocol fails: alone, between writes to two stores, in a block, or under a savepoint. The session's next pipeline fails too.
Each error, the state of the transaction and the rows that stay must be one PostgreSQL's, whether a store raises the error or the router does. There is no fault. Checks P3.
CONTROL=1 leaves the failing messages out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import FLUSH, SYNC, Client, bind, close, describe, execute, message, parse, query, run

STATE = [query("DECLARE held CURSOR WITH HOLD FOR TABLE orders"), parse("SELECT 1", "one") + parse("EXECUTE one", "two") + parse("EXECUTE self", "self") + SYNC]
FAILING = {
    "a portal named as a cursor": parse("SELECT 1") + bind(portal="held") + execute("held"),
    "a portal twice": parse("SELECT 1") + bind(portal="p") + bind(portal="p"),
    "a statement twice": parse("SELECT 2", "one"),
    "two statements": parse("SELECT 1; SELECT 2"),
    "bad syntax": parse("SELEC"),
    "bad bytes": parse(b"SELECT '\xff'") + bind() + execute(),
    "no table": parse("TABLE nowhere", "three"),
    "no statement to bind": bind(name="none"),
    "no statement to describe": describe("S", "none"),
    "no statement to execute": run("EXECUTE none"),
    "no statement to deallocate": run("DEALLOCATE none"),
    "no portal to describe": describe("P", "none"),
    "no portal to execute": execute("none"),
    "no cursor": run("FETCH none"),
    "no savepoint": run("RELEASE none"),
    "a portal that has run": run("SET work_mem = '5MB'") + execute(),
    "a missing parameter": parse("INSERT INTO orders VALUES ($1)") + bind() + execute(),
    "a missing parameter, never run": parse("INSERT INTO orders VALUES ($1)") + bind(),
    "a parameter too many": parse("LISTEN news") + bind([1]) + execute(),
    "a Describe of nothing": parse("SELECT 1") + bind() + describe("X"),
    "a Close of nothing": close("X"),
    "a short Bind": message("B", b"\0one\0\0"),
    "a short Execute": message("E", b"\0"),
    "EXECUTE of itself": run("EXECUTE self"),
    "EXECUTE of EXECUTE": run("EXECUTE two") + run("SELECT 1/0"),
    "LOCK": run("LOCK orders") + run("SELECT 1/0"),
    "DECLARE": run("DECLARE c CURSOR FOR TABLE orders") + run("SELECT 1/0"),
    "VACUUM": run("SET work_mem = '5MB'") + run("VACUUM orders"),
    "DISCARD ALL": run("LISTEN news") + run("DISCARD ALL"),
}
WRITES = run("INSERT INTO orders VALUES (1)") + run("INSERT INTO invoices VALUES (1)")
PLACES = {
    "alone": lambda failing: [failing + SYNC],
    "after writes": lambda failing: [WRITES + failing + SYNC],
    "after a Flush": lambda failing: [WRITES + FLUSH + failing + run("INSERT INTO orders VALUES (2)") + SYNC],
    "in a block": lambda failing: [query("BEGIN"), WRITES + failing + SYNC, query("COMMIT")],
    "under a savepoint": lambda failing: [query("BEGIN; INSERT INTO orders VALUES (3); SAVEPOINT s"), WRITES + failing + SYNC, query("ROLLBACK TO s; COMMIT")],
}
NEXT = run("INSERT INTO orders VALUES (4)") + run("INSERT INTO invoices VALUES (NULL)") + SYNC
LEFT = query("SELECT array(SELECT id FROM orders ORDER BY 1), array(TABLE invoices)")


def play(dsn: str, requests: list[bytes]) -> list[str]:
    client, replies = Client(dsn), []
    for request in [*STATE, *requests, NEXT, LEFT, query("DELETE FROM orders; DELETE FROM invoices")]:
        replies += [reply for reply in client.ask(request) if reply.startswith(("ERROR", "FATAL", "Z", "row", "closed", "no answer"))]
    client.end()
    return replies


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    for name, failing in FAILING.items():
        for place, requests in PLACES.items():
            expected, got = (play(dsn, requests(run("SELECT 1") if CONTROL else failing)) for dsn in (reference, router))
            if got != expected:
                wrong.append(f"{name}, {place}: expected {expected}, got {got}")
    verdict(not wrong, "\n".join(wrong) or "each error fails its transaction as in PostgreSQL")
