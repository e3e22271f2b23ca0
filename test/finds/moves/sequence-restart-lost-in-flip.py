#!/usr/bin/python3
"""An ALTER SEQUENCE ... RESTART that succeeds in mid-flip takes effect. The script pauses the mover just after the hand-over, in 20
flips. CONTROL=1 sends the ALTER after each flip.
"""
import pathlib
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE SEQUENCE ids; CREATE TABLE orders (id bigint PRIMARY KEY DEFAULT nextval('ids'))")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    movers = [m["pid"] for m in c.status()["movers"]]
    watchers = [connect(c.primary(store)["dsn"]) for store in ("shared", "s1")]
    for n in range(20):
        start, owner = (n + 1) * 1000, watchers[n % 2]
        flip = subprocess.Popen([CLEAVE, "reverse" if n % 2 else "flip", "g"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while flip.poll() is None and owner.execute("SELECT state FROM cleave.authority").fetchone()[0] not in ("handed", "follower"):
            pass
        c.paused = movers
        send(movers, signal.SIGSTOP)
        if not CONTROL:
            altered = answer(db, f"ALTER SEQUENCE ids RESTART WITH {start}")
        time.sleep(0.7)
        c.resume()
        if flip.wait(60):
            raise RuntimeError("the flip failed")
        if CONTROL:
            altered = answer(db, f"ALTER SEQUENCE ids RESTART WITH {start}")
        got = answer(db, "INSERT INTO orders DEFAULT VALUES RETURNING id")
        if altered == "ALTER SEQUENCE" and got != [(start,)]:
            verdict(False, f"in flip {n + 1}, RESTART WITH {start} succeeded; expected the next id to be {start}, got {got}")
    verdict(True, "every RESTART that succeeded took effect")
