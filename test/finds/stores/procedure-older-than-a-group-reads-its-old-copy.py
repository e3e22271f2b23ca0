#!/usr/bin/python3
"""A procedure that commits stores nothing from the old copy of a table that is grouped, moved and flipped while it runs (P4).

Each reads a table until told to stop, and then stores what it reads next. The flip may wait for it. The control flips nothing.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

READS = {"plainly": "SELECT n INTO latest FROM plainly", "unseen": "EXECUTE 'SELECT pri' || 'ce()' INTO latest"}

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    db, first, wrong = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), {}
    db.execute("""CREATE TABLE plainly (id int PRIMARY KEY, n int); INSERT INTO plainly VALUES (1, 1);
        CREATE TABLE unseen (LIKE plainly INCLUDING ALL); INSERT INTO unseen TABLE plainly;
        CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM unseen); END';
        CREATE TABLE seen (n int); CREATE TABLE stop (); CREATE TABLE other (n int)""")
    c.split("h", "other", "s1")
    for table, read in READS.items():
        running = pool.submit(answer, connect(c.routers()[0]), f"""DO $$ DECLARE last bool; latest int; BEGIN
            COMMIT;
            LOOP last := EXISTS (TABLE stop); {read}; EXIT WHEN last; PERFORM pg_sleep(0.05); END LOOP;
            INSERT INTO seen VALUES (latest);
        END $$""")
        try:
            while not running.done() and not first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'DO%'").rowcount:
                time.sleep(0.02)
            c("group", "create", table, "--owner", table, "--tables", table)
            c("move", table, "--to", "s1")
            flip = pool.submit(c, *(["status"] if CONTROL else ["flip", table, "--force"]))
            while not flip.done() and ", open for " not in c("status", "--json").stdout:
                time.sleep(0.05)
            if flip.done():
                c("pause", table)  # so that the old copy stays behind
            db.execute(f"UPDATE {table} SET n = 2")
        finally:
            db.execute("INSERT INTO stop DEFAULT VALUES")
        got = running.result(), answer(db, "DELETE FROM seen RETURNING n")
        flip.result()
        db.execute("DELETE FROM stop")
        if got != ("DO", [(2,)]):
            wrong[table] = got
    verdict(not wrong, f"what they were told, and have stored where the price was 2: {wrong}")
