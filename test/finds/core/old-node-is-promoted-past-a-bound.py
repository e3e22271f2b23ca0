#!/usr/bin/python3
"""A node of format 10 would not raise the sequences if it were promoted. So while a store has one, an id is shown only once its draw is on a standby,
even if its sequence has got a bound before. CONTROL=1 lets the log reach the standbys."""
import os
import pathlib
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, family, having_title, send, verdict

DRAW = "INSERT INTO orders SELECT FROM generate_series(1, %s) RETURNING id"


def rush() -> None:
    with app.transaction():
        app.execute(DRAW, [1000]), app.execute(DRAW, [1000])


def serving() -> bool:
    return sum(node.get("voting", False) for node in c.nodes("shared")) == 3


with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(1) as pool:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE orders (id bigserial); CREATE TABLE other (id int)")
    c.split("g", "other", "s1")
    primary = c.primary("shared")
    direct = connect(primary["dsn"])
    while not direct.execute("SELECT FROM cleave.bounds").rowcount:
        rush()
    name = next(node["name"] for node in c.nodes("shared") if node["role"] != "primary")
    c("dev", "stop", name, "--dir", c.dir)
    with (c.dir / "logs" / f"{name}.log").open("a") as log:
        old = subprocess.Popen([os.environ["CLEAVE_OF_FORMAT_10"], "node", "--name", name, "--config", c.dir / "cluster.yaml"], stdout=log, stderr=log, env={"PATH": os.environ["PATH"]})
    try:
        while not serving():
            assert old.poll() is None
            time.sleep(0.2)
        deadline = time.monotonic() + 10  # for the primary to hear of it
        while direct.execute("SHOW cleave.promoting").fetchone() == ("off",) and time.monotonic() < deadline:
            time.sleep(0.1)
        rush(), rush()
        app.execute("BEGIN; SELECT FROM orders LIMIT 1")
        pids = c.pids(primary["name"])
        c.paused = [] if CONTROL else having_title(pids, "walsender")
        send(c.paused, signal.SIGSTOP)
        drawing = pool.submit(lambda: app.execute(DRAW, [100]).fetchall()[-1][0])
        wait([drawing], 0.4)
        send(pids, signal.SIGKILL)
        c.paused = []
        shown = 0 if drawing.exception() else drawing.result()
    finally:
        send(family(old.pid), signal.SIGKILL)
        old.wait()
    verdict(CONTROL or not shown, f"expected no id that the standbys' log lacks, got {shown or None}")
