#!/usr/bin/python3
"""The mix of journal/mixed-traffic.md: 128 connections share one stream of arrivals over 420 tables, while nine groups move.

    CLEAVE=bin/cleave PORT=20000 RATE=400 experiments/mix/mix.py

The rate doubles for every other 15 s. WITHOUT lists kinds to leave out, and MOVES is the number of groups that move.
"""
import os
import pathlib
import random
import sys
import threading
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds/sale"))
from sale import LIMIT, SCHEMA, Load, checkout, cluster, connect, ticks, verdict

RATE, MOVES, TABLES = int(os.environ.get("RATE", 400)), int(os.environ.get("MOVES", 9)), 416
WITHOUT = os.environ.get("WITHOUT", "").split(",")
PICK = f"\\set t random(0, {TABLES - 2})\n\\set u random(:t + 1, {TABLES - 1})\n\\set r random(1, 100)\n"
ADD = "UPDATE t:t SET n = n + 1 WHERE id = :r;\n"
KINDS = {  # by their weights in 1,000
    "read": (PICK + "SELECT n FROM t:t WHERE id = :r;", 300),
    "checkout": (checkout(), 250),
    "update": (PICK + ADD, 200),
    "transfer": (PICK + f"BEGIN;\n{ADD}UPDATE t:u SET n = n - 1 WHERE id = :r;\nCOMMIT;", 150),
    "job": (PICK + "BEGIN;\nSELECT id AS r FROM t:t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED \\gset\n" + ADD + "COMMIT;", 50),
    "join": (PICK + "SELECT a.n + b.n FROM t:t a JOIN t:u b USING (id) WHERE id = :r;", 20),
    "audit": ("BEGIN ISOLATION LEVEL REPEATABLE READ;\n" + (PICK + "SELECT sum(n) FROM t:t;\n") * 10 + "COMMIT;", 10),
    "bulk": (PICK + "UPDATE t:t SET n = n + 1 WHERE id IN (SELECT id FROM t:t WHERE id > 50 ORDER BY id FOR UPDATE);", 10),
    "slow": (PICK + f"BEGIN;\n{ADD}\\sleep 200 ms\nCOMMIT;", 10),
}
NAMES = [name for name in KINDS if name not in WITHOUT]
GROUPS = {"box": "seats", "till": "bookings,payments", **{f"g{g}": ",".join(f"t{t}" for t in range(g, TABLES, 8)) for g in range(7)}}


def note(text: str, began: float) -> None:
    events.append((began - start, f"{text} {time.time() - began:.1f}s"))


def play(period: int, clients: int) -> None:
    while not done.is_set():
        loads.append(Load(routers, [KINDS[name] for name in NAMES], RATE, clients, 15, mode="simple"))
        done.wait(period)


def migrate() -> None:
    db = connect(routers[0])
    while not done.wait(7) and "migrate" not in WITHOUT:
        began = time.time()
        db.execute(f"ALTER TABLE t{random.randrange(TABLES)} ADD COLUMN c{int(began)} int")
        note("DDL", began)


def watch_cores() -> None:
    while before := not done.is_set() and ticks():
        time.sleep(1 - (time.time() - start) % 1)
        idle, total = (b - a for a, b in zip(before, ticks()))
        busy[round(time.time() - start) - 1] = 100 - 100 * idle // max(total, 1)


with cluster("shared,s1,s2,s3") as c:
    routers, events, busy, done = c.routers(), [], {}, threading.Event()
    connect(routers[0]).execute(SCHEMA + "".join(
        f"CREATE TABLE t{t} (id int PRIMARY KEY, n bigint NOT NULL, note text); INSERT INTO t{t} SELECT generate_series(1, 100), 0;" for t in range(TABLES)) + "ANALYZE")
    start, seconds = time.time(), int(os.environ.get("SECONDS_", 100))
    loads = [Load(routers, [KINDS[name] for name in NAMES], RATE, 64, seconds, mode="simple")]
    for task in (threading.Timer(15, play, (30, 64)), threading.Thread(target=migrate), threading.Thread(target=watch_cores)):
        task.daemon = True
        task.start()
    moving = list(GROUPS)[:MOVES]
    steps = [step for i, g in enumerate(moving) for step in (
        ("group", "create", g, "--owner", g, "--tables", GROUPS[g]), ("move", g, "--to", f"s{1 + i % 3}"), ("flip", g))]
    loads[0].until(5)
    for step in steps + [("finish", g, "--yes") for g in moving]:
        if (began := time.time()) < start + seconds:
            note(" ".join(step[:2]) + " FAILED" * bool(c(*step, check=False).returncode), began)
    loads[0].until(seconds)
    done.set()
    orders = []
    for load in loads:
        print(got := load.result(), dict(load.refusals))
        orders += [(o.began + load.start - start, o) for o in got.orders]
    for second in range(seconds):
        worst = max((o for began, o in orders if int(began) == second), key=lambda o: o.took, default=None)
        print(second, f"{busy.get(second)}%", worst and f"{worst.took:.2f} {NAMES[worst.kind]} +{worst.late:.1f}", *(e for t, e in events if int(t) == second), sep="  ")
    late, failed = sum(o.took > LIMIT for _, o in orders), sum(o.failed for _, o in orders)
    verdict(not late and not failed, f"of {len(orders)}, {late} took over 2 s and {failed} failed")
