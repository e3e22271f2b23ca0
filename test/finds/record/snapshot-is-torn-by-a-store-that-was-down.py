#!/usr/bin/python3
"""REPEATABLE READ transactions take their snapshot while one store is down. It comes back, and a transfer commits in both stores. Each transaction then
does one thing that reaches the store, and reads it. It must get 40001, or see no half of the transfer (P3, P4). The control stops no store."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

STEPS = ["SELECT", "INSERT INTO notes VALUES (1)", "DELETE FROM banks WHERE id = 2", "LOCK savings IN ACCESS SHARE MODE"]

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    writer, readers = connect(dsn), {step: connect(dsn) for step in STEPS}
    writer.execute("""CREATE TABLE banks (id int PRIMARY KEY); INSERT INTO banks VALUES (1), (2); CREATE TABLE checking AS SELECT 100 AS balance;
        CREATE TABLE savings (id int PRIMARY KEY, bank int REFERENCES banks, balance int); INSERT INTO savings VALUES (1, 1, 100);
        CREATE TABLE notes (account int REFERENCES savings)""")
    c.split("g", "savings", "s1")
    if not CONTROL:
        c("dev", "stop", "s1-1", "--dir", c.dir)
        time.sleep(1.5)  # for the lease to run out
    first = {step: answer(r, "BEGIN ISOLATION LEVEL REPEATABLE READ") and answer(r, "TABLE checking") for step, r in readers.items()}
    if not CONTROL:
        c.start("s1-1")
    while answer(writer, "UPDATE checking SET balance = balance - 30; UPDATE savings SET balance = balance + 30") == "ERROR 40001":
        time.sleep(0.1)
    torn = []
    for step, r in readers.items():
        done, second = answer(r, step), answer(r, "SELECT balance FROM savings")
        print(f"{step}: {done}; balances {first[step]} and {second};", answer(r, "COMMIT"))
        if second not in ([(100,)], "ERROR 40001", "ERROR 25P02"):
            torn.append(step)
    verdict(not torn, f"expected a total of 200 or 40001, got 230 after {torn}")
