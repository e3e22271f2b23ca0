#!/usr/bin/python3
# Judges time.
"""Orders that lock a hot row, by either of two keys, only wait while a coordinator or a router stalls for half a second."""
import sys
import time

sys.dont_write_bytecode = True
from sale import Load, cluster, connect, verdict

TAKE = "UPDATE seats SET free = free - 1 WHERE id = 1 RETURNING free;\n\\sleep 2 ms\nCOMMIT;\n"
SALE = [("BEGIN;\nSELECT free FROM seats WHERE code = 'a' FOR UPDATE;\n" + TAKE, 1), ("BEGIN;\n" + TAKE, 1)]

with cluster("shared", nodes=1) as c:
    routers, status = c.routers(), c.status()
    connect(routers[0]).execute("CREATE TABLE seats (id int PRIMARY KEY, code text NOT NULL UNIQUE, free int NOT NULL); INSERT INTO seats VALUES (1, 'a', 1000000)")
    Load(routers, SALE, 0, 12, 1).result()
    load = Load(routers, SALE, 50, 32, 13)
    for n in range(6):
        load.until(1 + 2 * n)
        for member in status["routers"][:1] if n % 3 == 2 else status["coordinators"]:
            c.pause(member["name"])
        time.sleep(0.55)
        c.resume()
    got = load.result()
    verdict(bool(got.orders) and not (got.unanswered or got.failed() or got.errors), f"{got} {dict(load.refusals)}")
