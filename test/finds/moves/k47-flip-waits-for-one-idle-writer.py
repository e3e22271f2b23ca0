#!/usr/bin/python3
"""A reversal does not wait without limit for one idle transaction that has written the group. CONTROL=1 commits that transaction."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, run
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1", finish=False)
    db.execute("BEGIN; INSERT INTO orders VALUES (1)" + ("; COMMIT" if CONTROL else ""))
    try:
        run(c, "reverse", "g", timeout=45)
        verdict(True, "the command ended")
    except subprocess.TimeoutExpired:
        verdict(False, f"expected an end within 45 s; {group(c, 'g')['detail']}")
