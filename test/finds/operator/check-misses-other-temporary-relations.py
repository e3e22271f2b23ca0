#!/usr/bin/python3
"""Each of these temporary relations is in steady use before a move, and would fail with 0A000 after the flip. check must name every one."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

USES = [["CREATE TEMP TABLE s AS TABLE orders", "TABLE s"]] if CONTROL else [
    ["CREATE TEMP TABLE s (id int DEFAULT nextval('orders_id_seq'))", "INSERT INTO s DEFAULT VALUES"],
    ["CREATE TEMP TABLE s (id int)", "ALTER TABLE s ALTER id SET DEFAULT nextval('orders_id_seq')", "INSERT INTO s DEFAULT VALUES"],
    ["CREATE TEMP TABLE s () INHERITS (orders)"],
    ["CREATE TEMP TABLE k (id int)", "CREATE VIEW s AS SELECT * FROM k JOIN orders USING (id)", "TABLE s"],
    ["CREATE TEMP VIEW s AS SELECT total()", "TABLE s"],
    ["DO $$ BEGIN CREATE TEMP VIEW s AS TABLE orders; END $$", "TABLE s"],
]


def run(use):
    with connect(router) as conn:
        return [answer(conn, sql) for sql in use][-1]


with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE orders (id serial PRIMARY KEY); CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM orders'")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    for _ in range(12):
        before = list(map(run, USES))
        time.sleep(0.5)
    c("move", "orders", "--to", "s1")
    if (flip := c("flip", "orders", check=False)).returncode:
        report = c("check", "orders", "--to", "s1", "--all", check=False).stdout
        verdict("temporary" in flip.stderr and report.count("A temporary relation cannot") == len(USES), report)
    after = list(map(run, USES))
    verdict(after == before, f"{before} before the flip, and {after} after it")
