#!/usr/bin/python3
"""Five inserts with a parameter of 8 MB wait for a lock on one team's table. Another client's insert of 2 MB, into another store's table that nobody
has locked, then waits for as long as that lock lasts. In a transaction it gets 53200. PostgreSQL serves it at once. CONTROL=1 takes no lock.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

WRITERS, PATIENCE = 5, 20

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(WRITERS + 1) as pool:
    dsn = c.routers()[0]
    holder = connect(dsn)
    holder.execute("CREATE TABLE scans (size int); CREATE TABLE invoices (size int)")
    c.split("g", "invoices", "s1")
    watcher = connect(dsn)

    def insert(table: str, size: int) -> str:
        with connect(dsn) as conn:
            return answer(conn, f"INSERT INTO {table} VALUES (length(%s))", ["x" * size])

    holder.execute("BEGIN" if CONTROL else "BEGIN; LOCK scans")
    try:
        writers = [pool.submit(insert, "scans", 8_200_000) for _ in range(WRITERS)]
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline and not all(w.done() for w in writers):
            if answer(watcher, "SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND NOT granted") == [(WRITERS,)]:
                break
            time.sleep(0.1)
        other = pool.submit(insert, "invoices", 2_000_000)
        served = bool(wait([other], PATIENCE).done)
    finally:
        holder.execute("COMMIT")
    verdict(served and other.result() == "INSERT 0 1", f"the other table's insert ended {'before' if served else 'only after'} the lock's transaction: {other.result()}")
