#!/usr/bin/python3
"""An open transaction has called a function that writes a table that stays, and only reads the moving group. The flip backs off for as long as
that transaction lasts, as if it were one of the group's writers. CONTROL=1 sends the function's statements one by one.

Promise: a flip waits only for the group's open writers.
Cause: requireTogether (router/front/routine_together.go) enters as a writer each moving group that such a statement reads, until the commit.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

SCHEMA = """
CREATE TABLE prices (price int); INSERT INTO prices VALUES (5); CREATE TABLE log (price int);
CREATE FUNCTION bill() RETURNS void LANGUAGE plpgsql AS $$ DECLARE p int; BEGIN SELECT price INTO p FROM prices; INSERT INTO log VALUES (p); END $$"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    job = connect(c.routers()[0])
    job.execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "prices")
    c("move", "g", "--to", "s1")
    for sql in ["BEGIN"] + (["SELECT price FROM prices", "INSERT INTO log VALUES (5)"] if CONTROL else ["SELECT bill()"]):
        job.execute(sql)
    try:
        done = c("flip", "g", check=False, timeout=30)
        flipped, said = done.returncode == 0, done.stdout + done.stderr
    except subprocess.TimeoutExpired:
        flipped, said = False, "it had not ended after 30 s"
    job.execute("COMMIT")
    verdict(flipped, f"the flip beside the open transaction: {said[-300:]}")
