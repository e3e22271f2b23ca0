#!/usr/bin/python3
# Expected to fail.
"""A procedure that commits stores nothing from the old copy of a table that is grouped, moved and flipped while it runs (P4).

It reads a table until told to stop, and then stores what it reads next. The control flips nothing.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    db, first = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    db.execute("""CREATE TABLE price (id int PRIMARY KEY, n int); INSERT INTO price VALUES (1, 1); CREATE TABLE seen (n int); CREATE TABLE stop ();
        CREATE TABLE other (n int)""")
    c.split("h", "other", "s1")
    running = pool.submit(answer, connect(c.routers()[0]), """DO $$ DECLARE last bool; latest int; BEGIN
        COMMIT;
        LOOP last := EXISTS (TABLE stop); SELECT n INTO latest FROM price; EXIT WHEN last; PERFORM pg_sleep(0.05); END LOOP;
        INSERT INTO seen VALUES (latest);
    END $$""")
    try:
        while not running.done() and not first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'DO%'").rowcount:
            time.sleep(0.02)
        c("group", "create", "g", "--owner", "g", "--tables", "price")
        c("move", "g", "--to", "s1")
        if not CONTROL:
            c("flip", "g", "--force")
        c("pause", "g")  # so that the old copy stays behind
        db.execute("UPDATE price SET n = 2")
    finally:
        db.execute("INSERT INTO stop DEFAULT VALUES")
    told, seen = running.result(), answer(db, "TABLE seen")
    verdict(seen in ([], [(2,)]), f"it was told {told}, and has stored {seen} where the price was 2")
