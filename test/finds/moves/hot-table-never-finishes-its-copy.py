#!/usr/bin/python3
# Judges time.
"""A move never ends if its table has hot rows, and an index that takes over 3 s to build. Status says "building indexes" and "All is well".
No DDL runs. One slow index stands in here for a table of ten million rows. A hang: the flip of P5 never comes."""
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    admin = connect(dsn)
    admin.execute("""CREATE TABLE stock (id int PRIMARY KEY, n int, name text) WITH (fillfactor = 50); CREATE TABLE orders (id serial PRIMARY KEY, product int);
        INSERT INTO stock SELECT g, 0, md5(g::text) FROM generate_series(1, 20000) g""")
    began = time.monotonic()
    admin.execute("CREATE INDEX ON stock (md5(repeat(name, 4000)))")
    build = time.monotonic() - began
    c("group", "create", "inventory", "--owner", "inventory", "--tables", "stock")
    stop = threading.Event()

    def order(client: int) -> None:
        conn = connect(dsn)
        product = 100 * client if CONTROL else 1
        while not stop.wait(0.02):
            for sql in ("BEGIN", f"UPDATE stock SET n = n - 1 WHERE id = {product}", f"INSERT INTO orders (product) VALUES ({product})", "COMMIT"):
                answer(conn, sql)
                time.sleep(0.003)

    for client in range(1, 9):
        threading.Thread(target=order, args=[client], daemon=True).start()
    time.sleep(3)
    limit, began = min(30 + 4 * build, 120), time.monotonic()
    try:
        c("move", "inventory", "--to", "s1", timeout=limit)
        got = "its end"
    except subprocess.TimeoutExpired:
        cancels = (c.dir / "logs" / "s1-1.log").read_text().count("due to user request")
        got = f"{c.status()['groups'][0]['detail']!r} and {cancels} cancelled builds"
    stop.set()
    verdict(got == "its end", f"expected a move whose index takes {build:.0f} s to end within {limit:.0f} s, got {got} after {time.monotonic() - began:.0f} s")
