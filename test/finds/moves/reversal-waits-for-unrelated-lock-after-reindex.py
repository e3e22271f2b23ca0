#!/usr/bin/python3
"""A reversal does not wait for a lock on a table outside its group, also after REINDEX CONCURRENTLY of a key that a foreign key refers to.
CONTROL=1 leaves CONCURRENTLY out.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (n int); CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); CREATE TABLE feed (id int PRIMARY KEY)")
    c.split("g", "t", "s1", finish=False)
    db.execute("REINDEX TABLE parent" if CONTROL else "REINDEX TABLE CONCURRENTLY parent")
    db.execute("BEGIN; TRUNCATE feed")  # a nightly load
    try:
        verdict(c("reverse", "g", check=False, timeout=60).returncode == 0, "the reversal ended while the load was open")
    except subprocess.TimeoutExpired:
        verdict(False, "the reversal waited for the load")
