#!/usr/bin/python3
# Judges time.
"""A sale with holders goes on at once after its coordinator has been paused, and after all its routers and coordinators have. K37 and K40."""
import signal
import sys

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, checkout, cluster, open_box_office, verdict
from rig import send

READ = "SELECT sum(price) FROM shows WHERE id IN (:a, :b);"
FREEZE = 2

with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    status = c.status()
    coordinators, routers = ([member["pid"] for member in status[role]] for role in ("coordinators", "routers"))
    freezes = {3: coordinators[:1], 9: coordinators + routers, 15: coordinators}
    load = Load(c.routers(), [(checkout(), 19), (checkout(READ), 1)], 300, 100, 21, apart=True)
    for second, pids in freezes.items():
        load.until(second)
        c.paused = [] if CONTROL else pids
        send(c.paused, signal.SIGSTOP)
        load.until(second + FREEZE)
        c.resume()
    got = load.result()
    print(f"{got}\n  {got.timeline(1)}\n  {dict(load.refusals)}")
    stuck = [o for o in got.orders if o.took > LIMIT + FREEZE * any(o.began < second + FREEZE and o.began + o.took > second for second in freezes)]
    verdict(not (stuck or got.errors or got.unanswered), f"{len(stuck)} orders waited over 2 s longer than a freeze")
