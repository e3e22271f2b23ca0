#!/usr/bin/python3
"""A function that creates a missing partition and inserts into it works while its group is moving. CONTROL=1 finishes the move first.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE readings (day int, value int) PARTITION BY LIST (day)")
    db.execute("""CREATE FUNCTION record(day int, value int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('CREATE TABLE IF NOT EXISTS readings_%s PARTITION OF readings FOR VALUES IN (%1$s)', day);
        INSERT INTO readings VALUES (day, value);
    END $$""")
    db.execute("SELECT record(1, 10)")
    c("group", "create", "g", "--owner", "g", "--tables", "readings")
    if run(c, "move", "g", "--to", "s1") and CONTROL:
        c("flip", "g")
        c("finish", "g", "--yes")
    answer(db, "SELECT record(2, 20)")
    got = answer(db, "SELECT * FROM readings ORDER BY day")
    verdict(got == [(1, 10), (2, 20)], f"expected [(1, 10), (2, 20)], got {got}")
