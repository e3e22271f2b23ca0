#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""A function that spans stores adds up 100,000 rows in a FOR loop: one query, 2 MiB, and no other call in the loop. One PostgreSQL takes under 0.1 s.
cleave's time grows with the square of the rows, to minutes of a store's CPU, with the transaction open. CONTROL=1 adds them up in the query.

Breaks W1 and W6, whose limits it is far below. Cause: call.part in internal/cross/routine/script.go reads each field as cleave_values[i]. A loop's
cursor gets a flat copy of that varchar[], in which PostgreSQL finds an element by walking from the first.
"""
import time

from pair import pair
from rig import CONTROL

QUERY = "SELECT 0 AS id, sum(quantity) AS quantity, 2 AS price FROM a_lines" if CONTROL else "SELECT id, quantity, price FROM a_lines"
SCHEMA = f"""
CREATE TABLE a_lines (id int PRIMARY KEY, quantity int, price int); CREATE TABLE takings (total bigint);
INSERT INTO a_lines SELECT n, 1, 2 FROM generate_series(1, 100000) n;
CREATE FUNCTION close_day() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    r record;
    amount bigint := 0;
BEGIN
    FOR r IN {QUERY} LOOP
        amount := amount + r.quantity * r.price;
    END LOOP;
    INSERT INTO takings VALUES (amount);
    RETURN amount;
END $$
"""

with pair(SCHEMA, s2="") as p:
    p.both("SET statement_timeout = '40s'")
    began = time.monotonic()
    p.compare("SELECT close_day()")
    print(f"both took {time.monotonic() - began:.1f} s", flush=True)
    p.finish()
