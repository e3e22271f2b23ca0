#!/usr/bin/python3
"""A store whose seeding is asked for during CREATE INDEX CONCURRENTLY gets that index.

CONTROL=1 lets the index be built first.
"""
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    db, migration, writer = (connect(c.routers()[0]) for _ in range(3))
    db.execute("CREATE TABLE orders (id int PRIMARY KEY, code text); CREATE TABLE stock (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    c("group", "create", "stock", "--owner", "stock", "--tables", "stock")
    writer.execute("BEGIN")
    writer.execute("INSERT INTO orders VALUES (1, 'a')")  # so that the build takes a while, as on a large table
    build = threading.Thread(target=lambda: print("build:", answer(migration, "CREATE UNIQUE INDEX CONCURRENTLY by_code ON orders (code)")))
    build.start()
    time.sleep(1)
    if CONTROL:
        writer.execute("COMMIT")
        build.join()
    move = subprocess.Popen([CLEAVE, "move", "stock", "--to", "s2"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not CONTROL:
        threading.Timer(20, writer.execute, ["COMMIT"]).start()
    print("the first move to s2 exits with", move.wait(120))
    build.join()
    moved = run(c, "move", "orders", "--to", "s2")
    dropped = answer(db, "DROP INDEX by_code")
    verdict(moved and dropped == "DROP INDEX", f"expected orders to move to s2 and DROP INDEX to work; moved: {moved}, drop: {dropped}")
