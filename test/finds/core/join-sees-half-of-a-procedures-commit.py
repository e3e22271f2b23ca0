#!/usr/bin/python3
"""A statement that spans stores sees all or none of each transaction that a procedure commits in one store. In the control the
client commits.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

TRANSFER = "UPDATE checking SET amount = amount - 1; UPDATE savings SET amount = amount + 1"

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    auditor, clerk = connect(dsns[0]), connect(dsns[1])
    auditor.execute(f"""CREATE TABLE checking (id int PRIMARY KEY, amount int); CREATE TABLE savings (id int PRIMARY KEY, amount int); CREATE TABLE audits (total int);
        INSERT INTO checking VALUES (1, 1000); INSERT INTO savings VALUES (1, 0);
        CREATE PROCEDURE transfers(n int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..n LOOP {TRANSFER}; COMMIT; END LOOP; END $$""")
    c.split("g", "checking,savings", "s1")
    done = threading.Event()

    def transfer() -> None:
        while not done.is_set():
            answer(clerk, f"BEGIN; {TRANSFER}; COMMIT" if CONTROL else "CALL transfers(200)")  # in the control the client commits

    thread = threading.Thread(target=transfer)
    thread.start()
    end, wrong = time.monotonic() + 10, []
    while time.monotonic() < end and not wrong:
        for _ in range(20):
            answer(auditor, "INSERT INTO audits SELECT (SELECT sum(amount) FROM checking) + (SELECT sum(amount) FROM savings)")
        wrong = answer(auditor, "SELECT total FROM audits WHERE total <> 1000")
    done.set()
    thread.join()
    verdict(not wrong, f"every total must be 1000; of {answer(auditor, 'SELECT count(*) FROM audits')} these are not: {wrong}")
