#!/usr/bin/python3
"""A session gets a notification that it sent in the transaction of its LISTEN.

CONTROL=1 commits the LISTEN first.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, plain, verdict
from wire import Client, query


def heard(dsn: str) -> list[str]:
    client = Client(dsn, timeout=3)
    replies = client.ask(query("LISTEN jobs")) if CONTROL else []
    for sql in ("BEGIN", "LISTEN jobs", "NOTIFY jobs, 'first'", "COMMIT", "NOTIFY jobs, 'second'"):
        replies += client.ask(query(sql))
    replies += client.ask(b"", until="A", times=2)
    return [r for r in replies if r.startswith("A ")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    got, expected = heard(c.routers()[0]), heard(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
