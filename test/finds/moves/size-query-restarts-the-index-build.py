#!/usr/bin/python3
# Judges time.
"""A move never ends while something asks the target for its indexes' sizes more often than an index takes to build, as monitoring does, or
an operator who watches the copy. One slow index stands in here for a large table. A hang: the flip of P5 never comes."""
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    admin = connect(c.routers()[0])
    admin.execute("CREATE TABLE orders (id int PRIMARY KEY, name text); INSERT INTO orders SELECT g, md5(g::text) FROM generate_series(1, 20000) g")
    began = time.monotonic()
    admin.execute("CREATE INDEX ON orders (md5(repeat(name, 4000)))")
    build = time.monotonic() - began
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    target, stop = c.primary("s1")["dsn"], threading.Event()

    def scrape() -> None:
        while not stop.wait(1):
            with connect(target) as monitor:
                answer(monitor, f"SELECT indexrelname, {'idx_scan' if CONTROL else 'pg_relation_size(indexrelid)'} FROM pg_stat_user_indexes WHERE schemaname = 'public'")

    threading.Thread(target=scrape, daemon=True).start()
    limit, began = min(30 + 4 * build, 120), time.monotonic()
    try:
        c("move", "orders", "--to", "s1", timeout=limit)
        got = "its end"
    except subprocess.TimeoutExpired:
        cancels = (c.dir / "logs" / "s1-1.log").read_text().count("due to user request")
        got = f"{c.status()['groups'][0]['detail']!r} and {cancels} cancelled builds"
    stop.set()
    verdict(got == "its end", f"expected a move whose index takes {build:.0f} s to end within {limit:.0f} s, got {got} after {time.monotonic() - began:.0f} s")
