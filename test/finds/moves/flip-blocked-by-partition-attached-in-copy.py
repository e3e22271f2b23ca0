#!/usr/bin/python3
"""A group flips after one of its partitions was detached and attached again while it was being copied. CONTROL=1 does that once the group
follows.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, until
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE events (id int, who int) PARTITION BY RANGE (id); CREATE INDEX ON events (who)")
    db.execute("CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (100000)")
    db.execute("INSERT INTO events SELECT n, n FROM generate_series(1, 50000) n; ANALYZE events")
    c("group", "create", "g", "--owner", "g", "--tables", "events")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1", "--rows-per-second", "5000"], env=c.env,
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if CONTROL:
        move.wait(120)
    elif not until(lambda: (g := group(c, "g"))["phase"] == "copying" and g["rows_copied"] > 0, 60):
        raise RuntimeError("the copy was not seen")
    print(answer(db, "BEGIN; ALTER TABLE events DETACH PARTITION events_1; "
                     "ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (200000); COMMIT"))
    move.wait(120)
    done = c("flip", "g", check=False)
    verdict(done.returncode == 0, f"expected the flip to succeed; got: {(done.stdout + done.stderr).strip()[-400:]}")
