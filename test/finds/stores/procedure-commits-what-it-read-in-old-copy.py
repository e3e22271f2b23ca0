#!/usr/bin/python3
"""A procedure that commits, and only reads a group, stores nothing that it has read in that group's old copy (P4, P6).

CONTROL=1 leaves the flips out.
"""
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE checking (id int PRIMARY KEY, balance int); CREATE TABLE savings (LIKE checking INCLUDING ALL); CREATE TABLE audits (faults int);
INSERT INTO checking SELECT generate_series(1, 100), 0; INSERT INTO savings TABLE checking;
CREATE FUNCTION audit(lasting interval) RETURNS int LANGUAGE plpgsql AS $$
DECLARE faults int := 0; stop timestamptz := clock_timestamp() + lasting;
BEGIN
    WHILE clock_timestamp() < stop LOOP
        faults := faults + ((SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM savings) IS DISTINCT FROM 0)::int;
        PERFORM pg_sleep(0.002);
    END LOOP;
    RETURN faults;
END $$"""
PROCEDURES = """CREATE PROCEDURE plainly(lasting interval) LANGUAGE plpgsql AS $$ BEGIN COMMIT; INSERT INTO audits SELECT audit(lasting); END $$;
CREATE PROCEDURE unseen(lasting interval) LANGUAGE plpgsql AS $$ BEGIN DELETE FROM audits; COMMIT; EXECUTE 'INSERT INTO audits SELECT aud' || 'it($1)' USING lasting; END $$"""

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    dsn, done, wrong = c.routers()[0], threading.Event(), {}
    db, first = connect(dsn), connect(c.primary("shared")["dsn"])
    db.execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "checking,savings")
    c("move", "g", "--to", "s1")
    db.execute(PROCEDURES)

    def transfers(conn) -> None:
        while not done.wait(0.01):
            answer(conn, "UPDATE checking SET balance = balance - 1; UPDATE savings SET balance = balance + 1")

    pool.submit(transfers, connect(dsn))
    try:
        for call in ("plainly", "unseen"):
            running = pool.submit(answer, connect(dsn), f"CALL {call}('3 s')")
            while not running.done() and not answer(first, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'CALL%'"):
                time.sleep(0.02)
            if not CONTROL:
                c("flip", "g", "--force")
            got = running.result(), answer(db, "DELETE FROM audits RETURNING faults")
            if got != ("CALL", [(0,)]):
                wrong[call] = got
            if not CONTROL:
                c("reverse", "g", "--force")
    finally:
        done.set()
    verdict(not wrong, f"the procedures' answers, and the faults that they have stored: {wrong}")
