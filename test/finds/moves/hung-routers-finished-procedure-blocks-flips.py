#!/usr/bin/python3
"""A router that hangs while its client's procedure runs does not keep a group from flipping, once that procedure has ended (T2, T16).

The control pauses the router after the call.
"""
import pathlib
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE far AS SELECT 1 AS n;
        CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM far; COMMIT; PERFORM pg_sleep(3); END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "far")
    c("move", "g", "--to", "s1")
    router, store = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    threading.Thread(target=answer, args=(conn, "CALL nightly()"), daemon=True).start()
    while not store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '^CALL nightly'").rowcount:
        time.sleep(0.02)
    time.sleep(5 * CONTROL)
    c.paused = router
    send(router, signal.SIGSTOP)
    while store.execute("SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^CALL nightly'").rowcount:
        time.sleep(0.05)
    try:
        flipped = c("flip", "g", check=False, timeout=60).returncode == 0
    except subprocess.TimeoutExpired:
        flipped = False
    verdict(flipped, f"the procedure has ended, and the group flips: {flipped}")
