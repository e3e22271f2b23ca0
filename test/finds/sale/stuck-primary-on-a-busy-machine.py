#!/usr/bin/python3
# Judges time.
"""A write waits under 2 s for a primary that sends no log, although its machine is short of CPU.

Short pauses of its supervisor stand for that shortage, and the control leaves them out.
"""
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from time import monotonic

from sale import CONTROL, LIMIT, answer, cluster, connect, verdict
from rig import family, having_title, send

with cluster("shared", routers=1) as c, ThreadPoolExecutor() as threads:
    client, node = connect(c.routers()[0]), c.primary("shared")
    client.execute("CREATE TABLE notes (id int)")
    senders, supervisor = having_title(family(node["postgres_pid"]), "walsender"), [] if CONTROL else [node["pid"]]
    c.paused += senders + supervisor
    send(senders, signal.SIGSTOP)
    began, write = monotonic(), threads.submit(answer, client, "INSERT INTO notes VALUES (1)")
    while not write.done():
        for turn in (signal.SIGSTOP, signal.SIGCONT):
            send(supervisor, turn)
            wait([write], 0.25)
    verdict((took := monotonic() - began) <= LIMIT, f"the write took {took:.1f} s")
