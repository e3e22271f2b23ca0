#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""A service listens on a channel for each of its users. PostgreSQL takes thousands of those in a second or two. Through a router each LISTEN costs the square of the channels so far,
so the service takes minutes to start. There is no fault. Breaks B3 and E3.
Cause: script in internal/router/notify/hub.go searches one whole list for each entry of the other, at every change and for every store.
CONTROL=1 listens on 200 channels."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict

CHANNELS, PATIENCE = 200 if CONTROL else 8000, 60


def listen(dsn: str) -> tuple[int, float]:
    conn, began = connect(dsn), time.monotonic()
    for n in range(1, CHANNELS + 1):
        conn.execute(f"LISTEN user_{n:06}")
        if time.monotonic() - began > PATIENCE:
            break
    return n, time.monotonic() - began


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    (_, expected), (done, got) = listen(reference), listen(c.routers()[0])
    verdict(done == CHANNELS, f"expected {CHANNELS} channels in about {expected:.1f} s, got {done} in {got:.1f} s")
