#!/usr/bin/python3
"""One client sends 40 INSERT ... VALUES of 240 KiB, one after another, that differ in their number of rows. The router keeps 18 MB of each, and grows by over 1 GiB.

docs/deploy.md asks for 1 GiB to spare. No table is hot, and nothing has moved. The control sends batches of one length. One PostgreSQL keeps nothing. Breaks Q5.
"""
from memory import CONTROL, SPARE, cluster, connect, peak, router_pid, verdict

with cluster("shared", nodes=1, routers=1) as c:
    conn, pid = connect(c.routers()[0], prepare_threshold=None), router_pid(c)
    conn.execute("CREATE TABLE reading (a int, b int, c int, d int)")
    before, sent = peak(pid), 0
    while sent < 40 and peak(pid) - before < SPARE:
        conn.execute("INSERT INTO reading VALUES " + ",".join(f"({n % 10},1,2,3)" for n in range(24_000 + (0 if CONTROL else sent))))
        sent += 1
    grown = peak(pid) - before
    verdict(grown < SPARE, f"expected a router that grows by under {SPARE} MiB, got {grown} MiB after {sent} statements")
