#!/usr/bin/python3
"""The error of a COPY FROM STDIN reaches a client that is still sending, and its transaction's locks go at once in every store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, plain, verdict
from wire import SYNC, Client, message, query, run

COPY = "COPY reading FROM STDIN"


def play(dsn: str) -> list:
    replies, other = [], connect(dsn, options="-c lock_timeout=3s")
    for start, end in (query(COPY), b""), (run(COPY) + SYNC, SYNC):
        for rows in 0, 100_000:
            client, more = Client(dsn, timeout=5), message("d", b"2\n")
            client.ask(query("BEGIN; UPDATE feed SET busy = true"))
            client.ask(start, until="G")
            replies += client.ask(message("d", b"bad\n" + b"1\n" * rows) + more[:3], until="ERROR")
            replies.append(answer(other, "SELECT id FROM feed FOR UPDATE"))
            replies += client.ask(more[3:] + message("c") + end + query("ROLLBACK; SELECT count(*) FROM reading"), times=2)
            client.end()
    return replies


with cluster(nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE reading (n int); CREATE TABLE feed (id int PRIMARY KEY, busy bool); INSERT INTO feed VALUES (1, false)")
    c.split("g", "reading", "s1")
    got, expected = play(router), play(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
