#!/usr/bin/python3
# Judges time.
"""A client that has locked a hot row by another unique key does not queue for it behind holders that wait for that client."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, cluster, connect, plain, verdict

SCHEMA = "CREATE TABLE seats (id int PRIMARY KEY, code text NOT NULL UNIQUE, free int NOT NULL); INSERT INTO seats VALUES (0, 'z', 1000000), (1, 'a', 1000000)"
LOCK = "SELECT free FROM seats WHERE " + ("id = 1" if CONTROL else "code = 'a'") + " FOR UPDATE"
TAKE = "UPDATE seats SET free = free - 1 WHERE id = 1 RETURNING free"
CROWD = "BEGIN;\nUPDATE seats SET free = free - 1 WHERE id = 0;\n\\sleep 10 ms\nCOMMIT;\n"
SALE = [(f"BEGIN;\n{LOCK};\n{TAKE};\n\\sleep 2 ms\nCOMMIT;\n", 1), (f"BEGIN;\n{TAKE};\n\\sleep 2 ms\nCOMMIT;\n", 1)]


def three_clients(dsn: str) -> float:
    """One has the row, and two wait for it. Returns how long the first one's update then takes."""
    first, *others = conns = [connect(dsn) for _ in range(3)]
    for conn in conns:
        conn.execute("BEGIN")
    first.execute(LOCK)
    with ThreadPoolExecutor(2) as pool:
        for conn in others:
            pool.submit(lambda conn=conn: (conn.execute(TAKE), conn.execute("COMMIT")))
        time.sleep(0.3)
        start = time.time()
        first.execute(TAKE)
        took = time.time() - start
        first.execute("COMMIT")
    return took


with cluster("shared", nodes=1) as c, plain() as reference:
    routers = c.routers()
    for dsn in (routers[0], reference):
        connect(dsn).execute(SCHEMA)
    Load(routers, [(CROWD, 1)], 0, 12, 1).result()  # on another row; the table is now hot
    took = min(three_clients(routers[0]) for _ in range(3))
    print(f"the update of the client that has the row: expected {three_clients(reference):.3f} s, got {took:.3f} s", flush=True)
    got = Load(routers, SALE, 50, 32, 20).result()
    print(f"50 orders/s for 20 s, half of each kind\n  expected {Load([reference], SALE, 50, 32, 20).result()}\n  got      {got}")
    verdict(took < 0.25 and got.slowest() <= LIMIT and not (got.unanswered or got.failed()), f"it waited {took:.2f} s, and the slowest order {got.slowest():.1f} s")
