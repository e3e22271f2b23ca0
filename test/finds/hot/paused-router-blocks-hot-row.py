#!/usr/bin/python3
# Judges time.
"""A router is paused while its client has a hot row locked. A deferring checkout on the other router goes on within seconds."""
import time
from concurrent.futures import wait

from crowd import SELL, STOCK, Client, heat, run
from rig import CONTROL, cluster, connect, verdict

with cluster("shared", nodes=1) as c:
    lost, other = c.routers()
    connect(other).execute(STOCK)
    holder, shopper = Client(lost), Client(other)
    run(other, ["BEGIN", SELL, "COMMIT"])
    if not CONTROL:  # the control has the same pause, with no table hot
        heat(other)
    holder("BEGIN")
    holder("SELECT qty FROM stock WHERE id = 1 FOR UPDATE").result()
    c.pause("router-1")
    start = time.time()
    answers = [shopper(sql, 0) for sql in ("BEGIN", SELL, "COMMIT")]
    wait(answers, 30)
    took, got = time.time() - start, [a.result() if a.done() else "still waiting" for a in answers]
    c.resume()
    holder("ROLLBACK", 10)
    verdict(took < 5, f"expected the checkout to end within about 2 s, got {got} after {took:.1f} s")
