#!/usr/bin/python3
# Expected to fail, by a race.
"""A volatile function's query, or the reads of a write inside a transaction block, can show cross-store transaction B without A, though a client has seen A without B.
A router can neither check those snapshots before they are used nor have them taken again. Each statement here waits for a lock after its barrier."""
import concurrent.futures
import os
import pathlib
import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, send, verdict

WRITE = "BEGIN; INSERT INTO orders SELECT 1 FROM pg_notify('decider', ''); INSERT INTO invoices VALUES (1)"
READS = ["SELECT counted()", "INSERT INTO totals SELECT count(*) FROM invoices RETURNING n"]
STARTS = ["SELECT", "BEGIN"]

with tempfile.TemporaryDirectory() as traps, concurrent.futures.ThreadPoolExecutor() as pool:
    os.environ["CLEAVE_CRASHPOINTS"] = traps
    with cluster("shared,s1", nodes=1) as c:
        dsns, direct = c.routers(), c.primary("shared")["dsn"]
        a, b, locker, watcher = connect(dsns[0]), connect(dsns[1]), connect(direct), connect(direct)
        a.execute("""CREATE TABLE orders (n int); CREATE TABLE invoices (n int); CREATE TABLE totals (n int);
            CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM totals; RETURN (SELECT count(*) FROM invoices); END'""")
        c.split("g", "orders", "s1")
        for coordinator in c.status()["coordinators"]:  # none may finish A for its router
            c.kill(coordinator["name"])
        a.execute(WRITE + "; COMMIT")
        for conn in a, b:
            conn.execute(WRITE)
        locker.execute("BEGIN; LOCK totals")
        readers = [connect(dsns[1]) for _ in READS]
        for reader, start in zip(readers, STARTS):
            reader.execute(start)
        reads = [pool.submit(answer, reader, sql) for reader, sql in zip(readers, READS)]
        while answer(watcher, "SELECT count(*) FROM pg_locks WHERE relation = 'totals'::regclass AND NOT granted") != [(len(READS),)]:
            time.sleep(0.01)
        trap = pathlib.Path(traps, "commit.decided")
        pathlib.Path(traps, "new").write_text("pause")
        pathlib.Path(traps, "new").rename(trap)
        first = pool.submit(a.execute, "COMMIT")
        while trap.exists():
            time.sleep(0.001)
        seen = answer(connect(c.primary("s1")["dsn"]), "SELECT count(*) FROM orders")
        b.execute("COMMIT")
        locker.execute("ROLLBACK")
        got = [read.result() for read in reads]
        send([int(hit.suffix[1:]) for hit in pathlib.Path(traps).iterdir()], signal.SIGCONT)
        first.result()
        verdict([(2,)] not in got, f"expected a count of 1 or 3 once A alone had given {seen}, got {got}")
