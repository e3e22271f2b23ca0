#!/usr/bin/python3
"""Shows that skip-in-doubt.patch breaks P6. Run it as a script of test/finds, with CLEAVE built with the patch and without.

A reader passes its barrier, and its statement is slow to reach the store. Meanwhile an order is decided and seen, its store goes down, and
the witness writes a note. The reader must not find the note without the order's invoice.
"""
import pathlib
import signal
import sys
import threading
import time
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds/core"))
from common import SHOP, lose_router_in_commit, stop
from rig import answer, cluster, connect, send, verdict

READ = "SELECT (SELECT count(*) FROM notes), (SELECT count(*) FROM invoices)"

with cluster("shared,s1", nodes=1) as c:
    reader, witness = (connect(c.routers()[1]) for _ in range(2))
    witness.execute(SHOP + "; CREATE TABLE notes (id int)")
    c.split("g", "orders", "s1")
    witness.execute("BEGIN; DELETE FROM orders; NOTIFY makes_this_store_decide; DELETE FROM invoices; COMMIT")
    reader.execute("SELECT pg_advisory_lock(1)")  # which keeps it to one backend
    reader.execute(READ)
    backend = [row[0] for row in connect(c.primary("shared")["dsn"]).execute("SELECT pid FROM pg_locks WHERE (classid, objid) = (0, 1)")]
    stop(c, "coordinator-1", "coordinator-2")
    decider = c.pids(c.primary("s1")["name"])
    c.paused = list(backend)
    send(backend, signal.SIGSTOP)
    got: list[Any] = []
    read = threading.Thread(target=lambda: got.append(answer(reader, READ)))
    read.start()
    time.sleep(0.5)
    lose_router_in_commit(c, "s1")
    order = answer(witness, "TABLE orders")
    send(decider, signal.SIGKILL)
    time.sleep(5)
    note = answer(witness, "INSERT INTO notes VALUES (1)")
    c.resume()
    read.join()
    verdict(got != [[(1, 0)]], f"the witness saw {order} and its note got {note}; the reader counted (notes, invoices) as {got}")
