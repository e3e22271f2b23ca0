#!/usr/bin/python3
"""A LEFT JOIN across stores keeps its unmatched rows under a STRICT VARIADIC function, and under "= NULL" with
transform_null_equals. The control drops STRICT and writes IS NULL."""
from pair import pair
from rig import CONTROL

SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY);
CREATE TABLE b_payments ("order" int PRIMARY KEY, amount int, fee int);
INSERT INTO a_orders SELECT generate_series(1, 1000);
INSERT INTO b_payments SELECT g, 10, 1 FROM generate_series(1, 200) g;
CREATE FUNCTION total(VARIADIC parts int[]) RETURNS bigint LANGUAGE sql IMMUTABLE {"" if CONTROL else "STRICT"}
    RETURN (SELECT coalesce(sum(part), 0) FROM unnest(parts) part);
ANALYZE;
"""
JOINED = 'SELECT count(*) FROM a_orders o LEFT JOIN b_payments p ON p."order" = o.id'

with pair(SCHEMA) as p:
    p.compare(f"{JOINED} WHERE total(p.amount, p.fee) = 0")
    p.both("SET transform_null_equals = on")
    p.compare(f"{JOINED} WHERE p.amount {'IS' if CONTROL else '='} NULL")
    p.finish()
