#!/usr/bin/python3
"""An UPDATE or DELETE that reads another store, and no column of its target, changes the rows that the target's SELECT policy
hides too, or is refused. The control keeps both tables in one store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, connect, plain, verdict

WRITES = [
    "UPDATE jobs SET stopped = true WHERE EXISTS (SELECT FROM switches WHERE name = 'stop')",
    "DELETE FROM drafts USING switches s WHERE s.name = 'stop'",
]
LEFT = "SELECT (SELECT count(*) FROM jobs WHERE NOT stopped), (SELECT count(*) FROM drafts)"

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE worker LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE switches (name text PRIMARY KEY);
        INSERT INTO switches VALUES ('stop');
        CREATE TABLE jobs (id int PRIMARY KEY, who text, stopped boolean DEFAULT false);
        INSERT INTO jobs SELECT i, CASE WHEN i <= 2 THEN 'worker' ELSE 'another' END FROM generate_series(1, 6) i;
        CREATE TABLE drafts AS SELECT id, who FROM jobs;
        ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
        ALTER TABLE drafts ENABLE ROW LEVEL SECURITY;
        CREATE POLICY reads_own ON jobs FOR SELECT USING (who = current_user);
        CREATE POLICY reads_own ON drafts FOR SELECT USING (who = current_user);
        CREATE POLICY stops_any ON jobs FOR UPDATE USING (true);
        CREATE POLICY purges_any ON drafts FOR DELETE USING (true);
        GRANT SELECT, UPDATE, DELETE ON switches, jobs, drafts TO worker""")
    c.split("g", "jobs,drafts,switches" if CONTROL else "jobs,drafts", "s1")

    got, expected = ([outcome(dsn, "worker", sql) for sql in WRITES] for dsn in sides)
    left = [connect(dsn).execute(LEFT).fetchone() for dsn in sides]
    verdict(all(g in (e, "ERROR 0A000") for g, e in zip(got, expected)),
            f"expected {expected} and {left[1]} rows untouched, got {got} and {left[0]}")
