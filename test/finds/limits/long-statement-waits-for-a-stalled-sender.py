#!/usr/bin/python3
"""A client stops after the first bytes of a query of 40 MB, as when it is paused or cut off. Every other client's query of over 4 MiB then waits for as
long as that connection lasts, since a router gives room by the length that a message announces. CONTROL=1 sends none of that query.
"""
import pathlib
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from rig import CONTROL, answer, cluster, connect, verdict
from wire import Client

SIZE, PATIENCE = 5 << 20, 20

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    dsn = c.routers()[0]
    stalled, conn = Client(dsn, timeout=120), connect(dsn)
    try:
        if not CONTROL:
            stalled.sock.sendall(b"Q" + struct.pack("!I", 40_000_000) + b"SELECT 1" + b" " * 5000)
        served = True
        for _ in range(5):  # a slow router may read the stalled client's bytes late
            time.sleep(0.5)
            other = pool.submit(answer, conn, f"SELECT length('{'x' * SIZE}')")
            if not (served := bool(wait([other], PATIENCE).done)):
                break
    finally:
        stalled.end()
    verdict(served and other.result() == [(SIZE,)], f"the other client was answered {'before' if served else 'only after'} the stalled one left: {other.result()}")
