#!/usr/bin/python3
# Expected to fail.
"""A nightly function goes through 2,100 sales, and looks up each one's stock. Routers have seen it run, and `check` finds no blocker.
From `cleave move` on, with no flip and while one store still owns every table, it runs for a minute or more and fails with 54000. By the code, the same
holds after `cleave reverse`, which the runbook gives as the remedy for 54000, and the tutorial says that applications still use
`shared` until the flip. Breaks W7, B3 and B6 (the cutover is not reversible for it). CONTROL=1 has 20 sales.

Cause: session.apart in internal/router/front/routine.go takes tables to be apart whenever their group has a peer, so the router runs
the code a statement at a time, within its limits (maxRuns in internal/cross/routine/run.go), where the owner could run all of it.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SALES = 20 if CONTROL else 2100

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(f"""
        CREATE TABLE stock (item int PRIMARY KEY, cents int); INSERT INTO stock VALUES (1, 1);
        CREATE TABLE sales (id int PRIMARY KEY, item int); INSERT INTO sales SELECT n, 1 FROM generate_series(1, {SALES}) n;
        CREATE FUNCTION takings() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE sold int; price int; total int := 0;
        BEGIN
            FOR sold IN SELECT item FROM sales LOOP
                SELECT cents INTO price FROM stock WHERE item = sold;
                total := total + price;
            END LOOP;
            RETURN total;
        END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "sales")
    for _ in range(10):
        assert answer(conn, "SELECT takings()") == [(SALES,)]
    if c("move", "g", "--to", "s1", check=False).returncode:
        verdict(True, "the move is refused")
    conn.execute("SET statement_timeout = '120s'")
    got = answer(conn, "SELECT takings()")
    verdict(got == [(SALES,)], f"expected {SALES} while the first store owns every table, got {got}")
