#!/usr/bin/python3
"""A statement outside a transaction block is run again if its store fails over before it commits, also if a trigger calls current_query().

CONTROL=1 has the trigger store another text.
"""
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict

with cluster("shared", routers=1) as c, ThreadPoolExecutor(8) as pool:
    dsn = c.routers()[0]
    db = connect(dsn)
    db.execute(f"""CREATE TABLE t (n int); CREATE TABLE audit (q text);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO audit VALUES ({"current_user" if CONTROL else "current_query()"}); RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON t EXECUTE FUNCTION audit(); INSERT INTO t VALUES (0)""")
    clients = [connect(dsn) for _ in range(4)]
    list(pool.map(lambda conn: conn.execute("INSERT INTO t SELECT 0 FROM pg_sleep(0.3)"), clients))
    pids = c.pids(c.primary("shared")["name"])
    c.paused = having_title(pids, "walsender")
    send(c.paused, signal.SIGSTOP)  # so that the commits are under way, and lost
    work = [pool.submit(answer, conn, "INSERT INTO t VALUES (1)") for conn in clients]
    time.sleep(0.2)
    send(pids, signal.SIGKILL)
    c.paused = []
    got = [w.result() for w in work]
    kept = answer(db, "SELECT count(*) FROM t WHERE n = 1")
    verdict(got == ["INSERT 0 1"] * 4 and kept == [(4,)], f"the inserts got {got}, and the table has {kept}")
