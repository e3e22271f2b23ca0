#!/usr/bin/python3
# Judges time.
"""A backlog never drains while migrations of its table come more often than the drain takes, so no flip or reversal can be made.
Here the drain needs about ten seconds. With minutes of writes behind, one migration in that many minutes does it. P5's flip never comes."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

ROWS, LIMIT = 1_000_000, 75
with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    admin = connect(dsn)
    admin.execute("CREATE TABLE orders (id uuid PRIMARY KEY, number text UNIQUE, customer int); CREATE INDEX ON orders (customer)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    c("pause", "g")
    for first in range(0, ROWS, 50_000):
        admin.execute(f"INSERT INTO orders SELECT gen_random_uuid(), md5(g::text), hashint4(g) FROM generate_series({first + 1}, {first + 50_000}) g")
    stop = threading.Event()

    def migrate() -> None:
        n = 0
        while not CONTROL and not stop.wait(0.5):  # each first waits 5 s for the follower
            n += 1
            answer(admin, f"ALTER TABLE orders ADD COLUMN c{n} int")

    follower = connect(c.primary("s1")["dsn"])
    position = "SELECT pg_snapshot_xmax(applied)::text FROM cleave.streams"
    before = answer(follower, position)
    c("resume", "g")
    began = time.monotonic()
    threading.Thread(target=migrate, daemon=True).start()
    time.sleep(1)
    while (lag := c.status()["groups"][0]["lag_ms"]) is None or lag > 1000:
        if time.monotonic() - began > LIMIT:
            break
        time.sleep(0.5)
    stop.set()
    took = time.monotonic() - began
    print("  the follower's position was", before, "and is", answer(follower, position))
    verdict(took <= LIMIT, f"expected the follower to catch up within {LIMIT} s, got a lag of {lag} ms after {took:.0f} s")
