#!/usr/bin/python3
# Judges time.
"""A migration that takes its lock first, as in BEGIN; LOCK TABLE; ALTER TABLE; COMMIT, stalls the table's writers for 5 s
for as long as the group is moving or reversible. One PostgreSQL stalls them for milliseconds. Breaks P5 (nothing may go down)."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    admin = connect(dsn)
    admin.execute("CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders SELECT g, 0 FROM generate_series(0, 999) g")
    c.split("g", "orders", "s1", finish=False)
    waits: list[float] = []
    stop = threading.Event()

    def write() -> None:
        conn = connect(dsn)
        while not stop.wait(0.005):
            began = time.monotonic()
            answer(conn, "UPDATE orders SET n = n + 1 WHERE id = %s", [len(waits) % 1000])
            waits.append(time.monotonic() - began)

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    for n in range(3):
        time.sleep(1)
        for sql in ("BEGIN", "SELECT" if CONTROL else "LOCK TABLE orders", f"ALTER TABLE orders ADD COLUMN c{n} int", "COMMIT"):
            answer(admin, sql)
    time.sleep(0.5)
    stop.set()
    writer.join()
    longest = sorted(waits)[-3:]
    verdict(longest[-1] <= 2, f"expected no write to wait over 2 s, got {', '.join(f'{w:.2f}' for w in longest)} s as the longest")
