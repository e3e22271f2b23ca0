#!/usr/bin/python3
"""Thirty clients that each send one INSERT with a VALUES list of 240 KiB at the same moment, 7 MB in all, make a router take about 2 GB.

The memory grows with the clients, and no pool or queue bounds it: 200 clients with plain INSERT ... VALUES took over 7 GB, where docs/deploy.md asks for 1 GiB to spare.
The control sends the same statements one after another. Breaks Q5: such work should wait, or get 53200 or 40001. Each of those passes.
"""
import threading
from collections import Counter

from memory import CONTROL, SPARE, answer, cluster, connect, peak, router_pid, verdict

CLIENTS = 30

with cluster("shared", nodes=1, routers=1) as c:
    conns = [connect(c.routers()[0]) for _ in range(CLIENTS)]
    conns[0].execute("CREATE TABLE reading (a int, b int, c int, d int)")
    pid = router_pid(c)
    before, outcomes, together = peak(pid), Counter(), threading.Barrier(1 if CONTROL else CLIENTS)

    def load(i: int) -> None:
        sql = "INSERT INTO reading SELECT * FROM (VALUES " + ",".join(f"({n % 10},1,2,3)" for n in range(24_000 + i)) + ") batch"  # batches differ in length
        together.wait()
        outcomes[answer(conns[i], sql).rstrip("0123456789 ")] += 1

    threads = [threading.Thread(target=load, args=(i,)) for i in range(CLIENTS)]
    for thread in threads:
        thread.start()
        if CONTROL:
            thread.join()
    for thread in threads:
        thread.join()
    grown = peak(pid) - before
    verdict(grown < SPARE, f"expected a router that grows by under {SPARE} MiB, got {grown} MiB, with {dict(outcomes)}")
