#!/usr/bin/python3
"""A write outside a transaction block can be cancelled while it waits in a deferred check. In the control the key is not deferred.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict


def play(dsn: str) -> list[object]:
    with connect(dsn) as rival, connect(dsn) as client, ThreadPoolExecutor(1) as pool:
        rival.execute(f"CREATE TABLE seats (n int UNIQUE {'' if CONTROL else 'DEFERRABLE INITIALLY DEFERRED'})")
        rival.execute("BEGIN; INSERT INTO seats VALUES (1)")
        insert = pool.submit(answer, client, "INSERT INTO seats VALUES (1)")
        time.sleep(1)
        client.cancel()
        time.sleep(3)
        rival.execute("ROLLBACK")
        return [insert.result(), answer(rival, "SELECT * FROM seats")]


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    got, expected = play(c.routers()[0]), play(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
