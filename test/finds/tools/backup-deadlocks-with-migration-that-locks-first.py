#!/usr/bin/python3
"""A migration has run LOCK TABLE when `cleave backup` or `cleave reconcile` begins, and then alters the table. Both end, and so does
an order. CONTROL=1 leaves LOCK TABLE out.
"""
import concurrent.futures
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c, concurrent.futures.ThreadPoolExecutor() as pool:
    migration, shop = connect(c.routers()[0]), connect(c.routers()[0])
    shop.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE moved (id int PRIMARY KEY)")
    c.split("g", "moved", "s1")
    migration.execute("SET statement_timeout = '20s'")
    got = []
    for i, command in enumerate((("backup", c.dir / "backup.sql"), ("reconcile",))):
        migration.execute("BEGIN" if CONTROL else "BEGIN; LOCK TABLE orders")
        running = pool.submit(c, *command, check=False)
        time.sleep(2)
        order = pool.submit(answer, shop, f"INSERT INTO orders VALUES ({i})")
        altered = answer(migration, f"ALTER TABLE orders ADD note_{i} text")
        migration.execute("COMMIT")
        got.append((running.result().stderr, altered, order.result()))
    verdict(got == [("", "ALTER TABLE", "INSERT 0 1")] * 2, f"the command, the migration and the order ended with {got}")
