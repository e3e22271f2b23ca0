#!/usr/bin/python3
"""While the store that decides lent orders is down, other writes go on. No query shows such a write and misses those orders."""
from crowd import Client
from loans import until
from rig import answer, cluster, connect, verdict

BOTH = "SELECT (SELECT count(*) FROM {}), (SELECT count(*) FROM notes)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, early, direct = connect(c.routers()[0]), Client(c.routers()[0]), connect(c.primary("shared")["dsn"])
    db.execute("CREATE TABLE stock (id int PRIMARY KEY); CREATE TABLE sales (n int); CREATE TABLE notes (n int); CREATE TABLE tags (n int)")
    c.split("inventory", "stock", "s1")
    direct.execute("BEGIN; LOCK sales")
    overlapping = early(BOTH.format("sales"), 0)
    until(lambda: answer(direct, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'sales'::regclass"), "the query never began")
    c.pause(c.primary("s1")["name"])
    c("psql", "shared", "--", "-c", "SELECT cleave.mark('{~,public.stock,public.sales}', '~lost s1', 0)")  # what a lost coordinator leaves
    until(lambda: answer(db, "INSERT INTO notes VALUES (1)") == "INSERT 0 1", "an unrelated table cannot be written")
    direct.execute("ROLLBACK")
    got = [overlapping.result(), answer(db, BOTH.format("sales"))]
    until(lambda: answer(db, BOTH.format("tags")) == [(0, 1)], "unrelated tables cannot be read")
    c.resume()
    until(lambda: answer(db, BOTH.format("sales")) == [(0, 1)], "the licence has outlasted the outage")
    verdict(got == ["ERROR 40001"] * 2, f"queries of the note and the orders gave {got}")
