#!/usr/bin/python3
"""A valid query across stores gets "division by zero", although no row of the database has a zero divisor.

Breaks T1 and Q1: the error is a false statement about the data, and no plan of one PostgreSQL could raise it. Cause: `schedule` (join/schedule.go)
fetches the home's orders only for their keys, narrowed by the customers, and fetches the lines of those alone. The final statement still reads
all orders, and runs its subquery for the others too, over lines that were never fetched. CONTROL=1 runs it in a READ COMMITTED transaction,
where the orders are replaced by the fetched ones as well.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, customer int, total int DEFAULT 100, a int, b int, c int, d int);
    INSERT INTO orders SELECT i, i / 3 FROM generate_series(1, 300) i;
    CREATE TABLE a_lines (id int PRIMARY KEY, "order" int); INSERT INTO a_lines SELECT i, i % 300 + 1 FROM generate_series(1, 900) i;
    CREATE TABLE b_customers (id int PRIMARY KEY, vip bool); INSERT INTO b_customers SELECT i, i < 5 FROM generate_series(0, 100) i; ANALYZE"""
DEAR = 'c.id = o.customer AND c.vip AND o.total / (SELECT count(*) FROM a_lines l WHERE l."order" = o.id) > 5'

with pair(SCHEMA) as p:
    for sql in (f"SELECT o.id FROM orders o, b_customers c WHERE {DEAR} ORDER BY 1 FOR UPDATE OF o", f"UPDATE orders o SET a = 1 FROM b_customers c WHERE {DEAR}"):
        p.both("BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ")
        p.compare(sql)
        p.both("ROLLBACK")
    p.finish()
