#!/usr/bin/python3
"""While store s2 is down with nothing in doubt, joins and REPEATABLE READ on the two healthy stores go on, although s2 has decided
transactions that wrote their tables. In the control it has decided none.
"""
import time

from helpers import Background
from rig import CONTROL, answer, cluster, connect, verdict

WORK = [
    "SELECT count(*) FROM customers c JOIN orders o ON o.customer = c.id",
    "INSERT INTO totals SELECT customer, count(*) FROM orders GROUP BY 1",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders; COMMIT",
]

with cluster("shared,s1,s2", nodes=1) as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE totals (customer int, n int);
        CREATE TABLE orders (id serial PRIMARY KEY, customer int); CREATE TABLE stock (id int PRIMARY KEY, n int);
        INSERT INTO customers SELECT generate_series(1, 5000); INSERT INTO orders (customer) SELECT id FROM customers; INSERT INTO stock VALUES (1, 10)""")
    c.split("orders", "orders", "s1")
    c.split("stock", "stock", "s2")
    if not CONTROL:
        conn.execute("BEGIN; UPDATE stock SET n = n - 1 WHERE id = 1; INSERT INTO orders (customer) VALUES (1); INSERT INTO customers VALUES (0); COMMIT")
    for sql in WORK:
        conn.execute(sql)
    time.sleep(2)
    c.kill("s2-1")
    time.sleep(5)
    failed = []
    for sql in WORK:
        began = time.monotonic()
        work = Background(lambda: answer(connect(dsn), sql))
        work.join(40)
        print(f"{sql}: {work.result} after {time.monotonic() - began:.1f} s")
        failed += [sql] if work.result is None or str(work.result).startswith("ERROR") else []
    verdict(not failed, f"expected all {len(WORK)} to go on without s2; {len(failed)} failed")
