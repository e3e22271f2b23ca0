#!/usr/bin/python3
"""A join of another store's table with a temporary view is refused, or shows whole transactions. The control makes the view permanent."""
import threading
import time

import psycopg
from pair import pair
from rig import CONTROL, connect, verdict

SCHEMA = """
CREATE TABLE checking (id int PRIMARY KEY, balance int);
CREATE TABLE a_savings (id int PRIMARY KEY, balance int);
INSERT INTO checking VALUES (1, 0); INSERT INTO a_savings VALUES (1, 0);
"""
TRANSFER = "BEGIN; UPDATE a_savings SET balance = balance + 1; UPDATE checking SET balance = balance - 1; COMMIT"


def transfer(dsn: str, stop: threading.Event) -> None:
    conn = connect(dsn)
    while not stop.is_set():
        try:
            conn.execute(TRANSFER)
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")


with pair(SCHEMA, s2="") as p:
    p.ours.execute(f"CREATE {'' if CONTROL else 'TEMP'} VIEW mine AS SELECT * FROM checking WHERE id = 1")
    stop, totals = threading.Event(), []
    writer = threading.Thread(target=transfer, args=(p.dsns[0], stop))
    writer.start()
    end = time.time() + 10
    try:
        while time.time() < end:
            try:
                totals += p.ours.execute("SELECT s.balance + m.balance FROM a_savings s JOIN mine m USING (id) WHERE s.id = 1").fetchall()
            except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
                pass
    finally:
        stop.set()
        writer.join()
    torn = [total for (total,) in totals if total]
    verdict(not torn, f"expected a total of 0 in all {len(totals)} reads, got another in {len(torn)}: {torn[:5]}")
