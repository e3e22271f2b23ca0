#!/usr/bin/python3
# Expected to fail.
"""The new version is installed, and the coordinators restart with it while the old routers still run. Their clients have sent nothing
for a few seconds. The stores are upgraded at once, with no way back, and the old routers fail every statement from then on. No fault is needed. CONTROL=1 keeps
a client busy, and the upgrade then waits as the manual says.

Breaks U4: "The stores are upgraded once no old router or coordinator runs". Cause: store/upgrade.go, requireUnused, looks only for rows of cleave.leases that are
being renewed. A router of format 10 gives its leases up after 2 s without work (store/idle.go).
"""
import os
import threading
import time

from archivekit import say, stop, until

import rig
from rig import CONTROL, answer, cluster, connect, verdict


def formats():
    return [answer(conn, "SELECT format FROM cleave.meta")[0][0] for conn in stores]


def keep_busy():
    conn = connect(dsn)
    while not done.wait(0.1):
        answer(conn, "TABLE orders"), answer(conn, "TABLE notes")


present, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_10"]
with cluster(nodes=1) as c:
    dsn, done = c.routers()[0], threading.Event()
    app = connect(dsn)
    app.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE TABLE notes AS TABLE orders")
    c.split("orders", "orders", "s1")
    stores = [connect(c.primary(name)["dsn"]) for name in ("shared", "s1")]
    if CONTROL:
        threading.Thread(target=keep_busy, daemon=True).start()
    time.sleep(8)
    stop(c, "coordinator-1", "coordinator-2")
    rig.CLEAVE = present
    for name in "coordinator-1", "coordinator-2":
        c("dev", "start", name, "--dir", c.dir, check=False)
    until(lambda: formats() != [10, 10] or "older cleave still runs" in (c.dir / "logs/coordinator-1.log").read_text(), 40, must=False)
    time.sleep(5)
    got = [answer(app, "TABLE orders"), answer(app, "TABLE notes")]
    done.set()
    stores = [connect(conn.info.dsn + f" password={conn.info.password}") for conn in stores]
    say("formats:", formats())
    verdict(got == [[(1,)]] * 2, f"expected the old router to serve both stores' row until it is restarted, got {got}, with the stores at formats {formats()}")
