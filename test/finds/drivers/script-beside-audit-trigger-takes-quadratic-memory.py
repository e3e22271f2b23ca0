#!/usr/bin/python3
"""A script that is sent as one query costs a router about its own size, also if a trigger calls current_query().

CONTROL=1 has the trigger store another text.
"""
import pathlib
import re
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    def peak() -> int:
        return int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{c.pids('router-1')[0]}/status").read_text())[0]) // 1024

    db = connect(c.routers()[0])
    db.execute(f"""CREATE TABLE t (s text); CREATE TABLE t_audit (q text); CREATE TABLE other (n int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO t_audit VALUES (left({"current_user" if CONTROL else "current_query()"}, 100)); RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON t EXECUTE FUNCTION audit()""")
    c.split("g", "t,t_audit", "s1")
    script = "INSERT INTO other VALUES (1);" + "".join(f"INSERT INTO t VALUES ('{'x' * 200}{n}');" for n in range(1200))
    before, began = peak(), time.monotonic()
    db.execute(script)
    took, grew = time.monotonic() - began, peak() - before
    verdict(grew < 150, f"a script of {len(script) // 1000} kB took {took:.1f} s, and the router grew by {grew} MB")
