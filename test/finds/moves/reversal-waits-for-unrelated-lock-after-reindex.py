#!/usr/bin/python3
"""A flip or a reversal does not wait for a lock on a table outside its group (24_witnessed.sql says that is why it exists). Since 9244bae it
does, silently and for as long as the lock lasts, once REINDEX CONCURRENTLY has rebuilt any key that a foreign key refers to, or a partition has been
detached concurrently. Both went through a router. It stays so until `cleave reconcile`.

Cause: cleave.notice_ddl witnesses neither, so differ in internal/move/seed/compare.go prints the whole schema, and not only what is doubted.
CONTROL=1 leaves CONCURRENTLY out.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (n int); CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); CREATE TABLE feed (id int PRIMARY KEY)")
    c.split("g", "t", "s1", finish=False)
    db.execute("REINDEX TABLE parent" if CONTROL else "REINDEX TABLE CONCURRENTLY parent")
    db.execute("BEGIN; TRUNCATE feed")  # a nightly load
    ending = threading.Timer(12, db.execute, ["COMMIT"])
    ending.start()
    began = time.monotonic()
    done = c("reverse", "g", check=False)
    took = time.monotonic() - began
    ending.cancel()
    verdict(done.returncode == 0 and took < 8, f"beside a load of 12 s, the reversal took {took:.1f} s, and said: {(done.stdout + done.stderr).split()[:40]}")
