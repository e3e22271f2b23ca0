#!/usr/bin/python3
# Judges time.
"""A statement that spans stores does not wait for a procedure that commits writes to only one of the tables that it fetches. In the
control the procedure does not commit.
"""
import os
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

ALSO = os.environ.get("ALSO", "")  # more for the procedure to write
COPY = "INSERT INTO audits SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM items)"

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(3) as pool:
    auditor, batch, shopper = (connect(c.routers()[0]) for _ in range(3))
    auditor.execute(f"""CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE items (id serial PRIMARY KEY); CREATE TABLE audits (total int);
        INSERT INTO orders VALUES (1, 0);
        CREATE PROCEDURE backfill() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..28 LOOP
            UPDATE orders SET n = n + 1; {ALSO} {"" if CONTROL else "COMMIT;"} PERFORM pg_sleep(0.5); END LOOP; END $$""")
    c.split("g", "orders,items", "s1")
    auditor.execute(COPY)
    running = pool.submit(answer, batch, "CALL backfill()")
    time.sleep(1)
    began = time.monotonic()
    audit, longest = pool.submit(lambda: (answer(auditor, COPY), time.monotonic() - began)), 0.0
    while not audit.done():
        start = time.monotonic()
        answer(shopper, "INSERT INTO items DEFAULT VALUES")
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.05)
    got, took = audit.result()
    verdict(got == "INSERT 0 1" and took < 5, f"the statement got {got} after {took:.1f} s, and an insert beside it took {longest:.1f} s; the procedure got {running.result()}")
