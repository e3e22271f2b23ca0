#!/usr/bin/python3
# Judges time.
"""A statement that spans stores, and a REPEATABLE READ transaction, show one moment while a procedure in each store commits. Each
commit adds a row with the time, so it became visible before the time of the next row. In the control the clients commit.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

SECONDS = 8
LAST = "(SELECT max(id) FROM near), (SELECT max(id) FROM far)"
READS = (f"SELECT {LAST}", f"BEGIN; SELECT {LAST}; COMMIT", f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {LAST}; COMMIT")

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(2) as pool:
    dsn = c.routers()[0]
    reader = connect(dsn)
    for table in ("near", "far"):
        reader.execute(f"""CREATE TABLE {table} (id serial PRIMARY KEY, at timestamptz DEFAULT clock_timestamp()); INSERT INTO {table} DEFAULT VALUES;
            CREATE PROCEDURE fill_{table}(until timestamptz) LANGUAGE plpgsql AS $$ BEGIN
                WHILE clock_timestamp() < until LOOP INSERT INTO {table} DEFAULT VALUES; COMMIT; END LOOP; END $$""")
    c.split("g", "far", "s1")
    end = time.time() + SECONDS

    def fill(table: str) -> None:
        conn = connect(dsn)
        while time.time() < end:
            conn.execute(f"INSERT INTO {table} DEFAULT VALUES" if CONTROL else f"CALL fill_{table}(to_timestamp({end}))")

    fillers = [pool.submit(fill, table) for table in ("near", "far")]
    seen = []
    while time.time() < end:
        cursor = reader.execute(READS[len(seen) % len(READS)])
        while not cursor.description:
            cursor.nextset()
        seen.append(cursor.fetchone())
    for filler in fillers:
        filler.result()
    near, far = (dict(reader.execute(f"SELECT id, at FROM {table}").fetchall()) for table in ("near", "far"))
    wrong = [(n, f) for n, f in seen if near.get(n + 2, far[f]) < far[f] or far.get(f + 2, near[n]) < near[n]]
    verdict(len(seen) > SECONDS and not wrong, f"of {len(seen)} answers beside {len(near) + len(far)} commits, {len(wrong)} show no one moment: {wrong[:3]}")
