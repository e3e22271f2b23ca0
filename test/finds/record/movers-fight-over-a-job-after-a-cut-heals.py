#!/usr/bin/python3
# Judges time.
"""The mover that has a group's job is cut off for 30 s, and the other takes the job. When the network is back, the first reaches the stores at once, but the control members
only after TCP's next retransmission, about 22 s later. Until then it takes the job to be its own, and the two keep ending each other's connections. A flip waits for as long.

Breaks docs/architecture.md ("Any mover can take over any move"). No data is harmed, and no client waits.
Its cause was: Dial in internal/control/client.go sets no keepalive or user timeout, and a mover that cannot reach the control members takes its group back from one that can.
It needs root, ip and nft. CONTROL=1 kills that mover instead."""
import threading
import time

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

with hosts("shared,s1", routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE log (id serial PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "log")
    c("move", "g", "--to", "s1")

    def log(name):
        return (c.folder / name / "logs" / f"{name}.log").read_text()

    def write():
        while not over.wait(0.1):
            answer(app, "INSERT INTO log DEFAULT VALUES")

    over = threading.Event()
    threading.Thread(target=write, daemon=True).start()
    holder = next(name for name in c.members("mover") if "taking up a job" in log(name))
    pairs = c.kill(holder) if CONTROL else c.cut(holder, list(c.address))
    time.sleep(30)
    c.start(holder) if CONTROL else c.drop(pairs, mend=True)
    time.sleep(4)
    ended = lambda: sum(log(name).count("the stream is held up") for name in c.members("mover"))
    began, before = time.monotonic(), ended()
    done = c("flip", "g", check=False, timeout=100)
    took, broken = time.monotonic() - began, ended() - before
    over.set()
    print(done.stdout, done.stderr[-400:])
    verdict(done.returncode == 0 and took < 10 and broken < 5, f"expected a flip of a few seconds beside a steady relay, got one of {took:.1f} s (exit {done.returncode}), in which the relay broke {broken} times")
