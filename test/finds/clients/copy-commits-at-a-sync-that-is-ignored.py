#!/usr/bin/python3
"""A Sync between a COPY's Execute and the end of its data means nothing, so the COPY is undone if its pipeline fails later."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import cluster, connect, plain, verdict
from wire import FLUSH, SYNC, Client, message, query, run

COPY, ROW, DONE = run("COPY reading FROM STDIN"), message("d", b"1\n"), message("c")
BAD, COUNT = run("INSERT INTO other VALUES (NULL)"), "SELECT count(*) FROM reading"

with cluster(nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE reading (n int NOT NULL); CREATE TABLE other (n int NOT NULL)")
    c.split("g", "reading", "s1")
    wrong = differs("pipelines", router, reference, [step for sent in (
        COPY + SYNC + ROW + DONE + BAD + SYNC,
        COPY + FLUSH + SYNC + ROW + SYNC + DONE + FLUSH + BAD + SYNC,
        COPY + SYNC + ROW + DONE + COPY + SYNC + ROW + message("f", b"no\0") + SYNC,
        COPY + SYNC + ROW + DONE + run("ROLLBACK") + SYNC,
        COPY + SYNC + ROW + DONE + SYNC) for step in (sent, COUNT)])
    clients = [Client(dsn, timeout=5) for dsn in (router, reference)]
    got, expected = (client.ask(COPY, until="G") + client.ask(ROW + query("SELECT"))[-2:] for client in clients)
    verdict(not wrong and got == expected, f"with no Sync or Flush, and then a query, expected {expected}, got {got}")
