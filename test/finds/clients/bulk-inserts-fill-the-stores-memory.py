#!/usr/bin/python3
"""Unnamed bulk INSERTs of differing length leave nothing behind in a backend of the store.

CONTROL=1 gives every batch the same length.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from procs import children, megabytes
from rig import CONTROL, cluster, plain, verdict
from wire import SYNC, Client, query, run


def load(client: Client) -> None:
    client.ask(query("CREATE TABLE t (a int, b int, c text, d text)"))
    for n in range(200):
        rows = 2000 + (0 if CONTROL else n)
        sql = "INSERT INTO t VALUES " + ",".join("($%d,$%d,$%d,$%d)" % tuple(range(4 * i + 1, 4 * i + 5)) for i in range(rows))
        assert client.ask(run(sql, *[1, 2, "x", "y"] * rows) + SYNC)[-2] == f"C INSERT 0 {rows}", client.errors


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    theirs, ours, postmaster = Client(reference, timeout=120), Client(c.routers()[0], timeout=120), c.primary("shared")["postgres_pid"]
    load(theirs)
    expected = megabytes(theirs.conn.info.backend_pid)
    load(ours)
    ours.end()
    got = max(megabytes(pid) for pid in children(postmaster))
    verdict(got < expected + 100, f"expected about {expected} MB of private memory in the largest backend, got {got} MB after the client has left")
