#!/usr/bin/python3
"""A REINDEX in a DO block, on a table that is moving under writes, does not deadlock with the mover. CONTROL=1 leaves the table out of the move."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db, connect(c.routers()[0]) as writer:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 100000) g; CREATE TABLE other (id int)")
    c("group", "create", "g", "--owner", "g", "--tables", "other" if CONTROL else "t")
    c("move", "g", "--to", "s1")
    done = threading.Event()

    def write() -> None:
        while not done.is_set():
            answer(writer, "UPDATE t SET n = n + 1 WHERE id = 1")

    thread = threading.Thread(target=write)
    thread.start()
    db.execute("SET statement_timeout = '10s'")
    for attempt in range(10):
        time.sleep(0.2)
        if (got := answer(db, "DO $$ BEGIN REINDEX INDEX t_pkey; END $$")) != "DO":
            break
    done.set()
    thread.join()
    verdict(got == "DO", f"REINDEX number {attempt + 1} gave {got}; 57014 is the client's own timeout of 10 s, for which the table's writers waited too")
