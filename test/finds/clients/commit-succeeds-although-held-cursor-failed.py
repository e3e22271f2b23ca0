#!/usr/bin/python3
"""If the query of a cursor WITH HOLD fails at COMMIT, the client gets that error and nothing is applied in any store. CONTROL=1
gives the cursor a query that does not fail.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    for each in (dsn, reference):
        connect(each).execute("""CREATE TABLE items (k int PRIMARY KEY, quantity int); CREATE TABLE exports (note text);
            INSERT INTO items VALUES (1, 5), (2, %d)""" % CONTROL)
    declare = "DECLARE h CURSOR WITH HOLD FOR SELECT 100 / quantity FROM items ORDER BY k"
    wrong = differs("before any split", dsn, reference, ["BEGIN", declare, "COMMIT", "FETCH ALL h"], ["0A000"])
    c.split("g", "exports", "s1")
    steps = ["BEGIN", "INSERT INTO exports VALUES ('exported')", declare, "COMMIT", "SELECT * FROM exports"]
    wrong |= differs("beside a write in another store", dsn, reference, steps, ["0A000"])
    for each in (dsn, reference):
        connect(each).execute(f"""CREATE FUNCTION declares() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN EXECUTE '{declare}'; RETURN true; END $$;
            CREATE DOMAIN declaring AS int CHECK (declares())""")
    steps[2] = "SELECT k::declaring FROM items WHERE k = 1"
    wrong |= differs("declared where no plan shows it", dsn, reference, steps, ["0A000"])
    verdict(not wrong, "expected COMMIT to end as on PostgreSQL")
