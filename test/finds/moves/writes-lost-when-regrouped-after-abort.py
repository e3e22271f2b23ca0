#!/usr/bin/python3
"""No write is lost if a group is divided, and the new piece moved, while an abort is still waiting for an open transaction. CONTROL=1
ends that transaction first.
"""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, run, shown
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

TOTALS = "SELECT count(*), sum(amount) FROM invoices"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, job = connect(c.routers()[0]), connect(c.routers()[0])
    for table, rows in (("reports", 10), ("invoices", 1000), ("payments", 20_000)):
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int)")
        db.execute(f"INSERT INTO {table} SELECT n, 1 FROM generate_series(1, {rows}) n")
    c("group", "create", "all", "--owner", "team", "--tables", "reports,invoices")
    c("move", "all", "--to", "s1")

    job.execute("BEGIN")
    job.execute("UPDATE reports SET amount = 0 WHERE id = 1")  # a long batch job
    run(c, "abort", "all")
    if CONTROL:
        job.execute("COMMIT")
        time.sleep(5)
    db.execute("INSERT INTO invoices SELECT n, 1 FROM generate_series(1001, 1500) n")

    # Leave the batch job's table where it is, and move the rest.
    move = None
    if (run(c, "group", "create", "all", "--owner", "team", "--tables", "reports", "--replace")
            and run(c, "group", "create", "billing", "--owner", "team", "--tables", "invoices,payments")):
        move = subprocess.Popen([CLEAVE, "move", "billing", "--to", "s1", "--rows-per-second", "1000"],
                                env=c.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        time.sleep(4)
    if not CONTROL:
        job.execute("COMMIT")
    if move:
        try:
            print("move:", move.communicate(timeout=100)[0].strip(), "-> exit", move.returncode)
        except subprocess.TimeoutExpired:
            move.kill()
            verdict(False, f"the move never ends: {shown(group(c, 'billing'))}")
    db.execute("INSERT INTO invoices SELECT n, 1 FROM generate_series(1501, 2000) n")
    db.execute("UPDATE invoices SET amount = 2")
    expected = answer(db, TOTALS)
    if move and move.returncode == 0 and run(c, "verify", "billing") and run(c, "flip", "billing"):
        run(c, "finish", "billing", "--yes")
    got = answer(db, TOTALS)
    verdict(got == expected, f"count and sum of invoices: before the flip {expected}, after it {got}")
