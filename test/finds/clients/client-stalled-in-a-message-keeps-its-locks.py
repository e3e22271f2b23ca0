#!/usr/bin/python3
"""idle_in_transaction_session_timeout ends a client that stalls in the middle of a message.

CONTROL=1 has it stall between two messages.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict
from wire import Client, query


def rival_gets(dsn: str) -> object:
    client, rival = Client(dsn), connect(dsn)
    rival.execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1); SET lock_timeout = '10s'")
    client.ask(query("SET idle_in_transaction_session_timeout = '1s'"))
    client.ask(query("BEGIN; UPDATE t SET k = 2"))
    if not CONTROL:
        client.sock.sendall(query("SELECT '" + "x" * 100000 + "'")[:50000])
    return answer(rival, "UPDATE t SET k = 3")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    got, expected = rival_gets(c.routers()[0]), rival_gets(reference)
    verdict(got == expected, f"expected the rival to get {expected}, got {got}")
