#!/usr/bin/python3
"""A function that only reads, and is running when its group flips, sees no half of a transaction in the old copy. It is run again, or
gets 40001. CONTROL=1 leaves the flip out.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import Background
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, auditor, done = connect(c.routers()[0]), connect(c.routers()[0]), threading.Event()
    db.execute("""CREATE TABLE checking (id int PRIMARY KEY, balance int); CREATE TABLE savings (LIKE checking INCLUDING ALL);
        INSERT INTO checking SELECT generate_series(1, 100), 0; INSERT INTO savings TABLE checking;
        CREATE FUNCTION audit(seconds int, OUT queries int, OUT unbalanced int) LANGUAGE plpgsql AS $$
        DECLARE total bigint;
        BEGIN
            queries := 0; unbalanced := 0;
            WHILE clock_timestamp() < statement_timestamp() + make_interval(secs => seconds) LOOP
                SELECT (SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM savings) INTO total;
                queries := queries + 1; unbalanced := unbalanced + (total IS DISTINCT FROM 0)::int;
                PERFORM pg_sleep(0.001);
            END LOOP;
        END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "checking,savings")
    c("move", "g", "--to", "s1")

    def transfers() -> None:
        while not done.wait(0.01):
            answer(db, "UPDATE checking SET balance = balance - 1; UPDATE savings SET balance = balance + 1")

    fetcher = connect(c.routers()[0])
    fetcher.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM audit(4)")
    writer = Background(transfers)
    audits = [Background(lambda: auditor.execute("SELECT * FROM audit(4)").fetchone()), Background(lambda: fetcher.execute("FETCH c").fetchone())]
    time.sleep(0.5)
    if not CONTROL:
        c("flip", "g")
    for audit in audits:
        audit.join()
    done.set()
    writer.join()
    alone, fetched = (audit.result for audit in audits)
    verdict(alone[1] == 0 and (fetched == "ERROR 40001" or fetched[1] == 0), f"(queries, of which did not balance): {alone} alone, and {fetched} in a cursor")
