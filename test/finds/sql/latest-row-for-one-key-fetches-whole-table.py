#!/usr/bin/python3
"""Everyday queries that PostgreSQL answers from an index do not fetch a whole table, which would fail with 54000 at 128 MiB: one customer's
latest order by DISTINCT ON or row_number(), keys from an array column, from JSON or from a cast, and a filter with a named argument.

Promise: Q4. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

QUERIES = [
    "customers c JOIN (SELECT DISTINCT ON (customer) * FROM orders ORDER BY customer, at DESC) o ON o.customer = c.id WHERE c.id = 5",
    "customers c JOIN (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY at DESC) n FROM orders) o ON o.customer = c.id AND n = 1 WHERE c.id = 5",
    "customers c, unnest(c.pinned) p JOIN orders o ON o.id = p WHERE c.id = 5",
    "orders WHERE id IN (SELECT (prefs ->> 'order')::int FROM customers WHERE id = 5)",
    "customers c JOIN orders o ON o.customer = c.id WHERE o.id IN (SELECT value::int FROM json_array_elements_text('[5]'))",
    "customers c JOIN orders o ON o.customer = c.id WHERE at > now() - make_interval(hours => 36)",
]

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY, pinned int[], prefs jsonb);
        CREATE TABLE orders (id int PRIMARY KEY, customer int, at timestamptz, body text); CREATE INDEX ON orders (customer, at); CREATE INDEX ON orders (at)""")
    if not CONTROL:
        c.split("g", "orders", "s1")
    conn.execute("""INSERT INTO customers SELECT n, ARRAY[n], jsonb_build_object('order', n) FROM generate_series(0, 9999) n;
        INSERT INTO orders SELECT n, n % 10000, now() - n * interval '1 day', repeat('x', 4000) FROM generate_series(1, 40000) n""")
    conn.execute("ANALYZE")
    got = []
    for query in QUERIES:
        conn.execute("BEGIN")
        got.append(answer(conn, "SELECT length(body) FROM " + query))
        conn.execute("ROLLBACK")
    verdict(got == [[(4000,)]] * len(QUERIES), f"got {got}")
