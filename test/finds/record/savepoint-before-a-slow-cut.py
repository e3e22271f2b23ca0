#!/usr/bin/python3
"""A REPEATABLE READ transaction has sent savepoints to a store that it cannot leave, and its first cut is too slow. It must get another, and
keep what it has set under those savepoints. The store has its time, since it paused after BEGIN, or its temporary table. CONTROL=1 slows no cut."""
import concurrent.futures
import os
import pathlib
import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

OPENING = "SAVEPOINT a; SET LOCAL work_mem = '5MB'; SAVEPOINT b; SET LOCAL work_mem = '6MB'; SET CONSTRAINTS ALL DEFERRED; SAVEPOINT c"
LOOK = "SELECT n, current_setting('work_mem') FROM {}"
STEPS = (("RELEASE c", "6MB"), ("ROLLBACK TO b", "5MB"), ("ROLLBACK TO a", "4MB"))

with tempfile.TemporaryDirectory() as traps, concurrent.futures.ThreadPoolExecutor() as pool:
    os.environ["CLEAVE_CRASHPOINTS"] = traps
    with cluster("shared,s1", nodes=1, routers=1) as c:
        dsn, wrong = c.routers()[0], []
        writer, watcher = connect(dsn), connect(c.primary("shared")["dsn"])
        writer.execute("""CREATE TABLE orders (n int PRIMARY KEY); CREATE TABLE invoices (n int, at timestamptz DEFAULT CURRENT_TIMESTAMP);
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at = CURRENT_TIMESTAMP; RETURN NEW; END';
            CREATE TRIGGER stamp BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION stamp();
            INSERT INTO orders VALUES (0); INSERT INTO invoices VALUES (0)""")
        c.split("g", "orders", "s1")
        for n, session in enumerate(("SET work_mem = '4MB'", "SET work_mem = '4MB'; CREATE TEMP TABLE scratch ()")):
            reader = connect(dsn)
            reader.execute(session)
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            time.sleep(0.2)
            reader.execute(OPENING)
            trap = pathlib.Path(traps, "cut.closed")
            if not CONTROL:
                pathlib.Path(traps, "new").write_text("wait")
                pathlib.Path(traps, "new").rename(trap)
            first = pool.submit(answer, reader, "TABLE orders")
            while trap.exists() or answer(watcher, "SELECT pid FROM pg_locks WHERE relation = 'cleave.gate'::regclass AND mode = 'ShareLock'"):
                time.sleep(0.01)  # until the gate has opened by itself
            send([int(hit.suffix[1:]) for hit in pathlib.Path(traps).iterdir()], signal.SIGCONT)
            got, expected = [first.result()], [[(n,)]]
            for table in "orders", "invoices":  # apart, or the slow cut would fail at its barrier, before any snapshot
                writer.execute(f"UPDATE {table} SET n = n + 1")
            for step, memory in STEPS:
                answer(reader, step)
                got += [answer(reader, LOOK.format(table)) for table in ("invoices", "orders")]
                expected += [[(n, memory)]] * 2
            if got != expected:
                wrong.append(f"after {session}: expected {expected}, got {got}")
            reader.close()
        verdict(not wrong, "; ".join(wrong) or "both have got a later cut")
