#!/usr/bin/python3
"""A function's pg_cancel_backend of a session's pg_backend_pid() stops a statement that waits in the router for a store.

The control calls it in a statement's own text.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    admin, client = (connect(c.routers()[0]) for _ in range(2))
    admin.execute("CREATE TABLE there (n int); CREATE FUNCTION stop(pid int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN pg_cancel_backend(pid); END'")
    c.split("g", "there", "s1")
    pid = answer(client, "SELECT pg_backend_pid()")[0][0]
    c.kill("s1-1")
    client.execute("SET statement_timeout = '3s'")
    answer(client, "TABLE there")  # after which the router's lease there has run out
    client.execute("RESET statement_timeout")
    running = pool.submit(answer, client, "TABLE there")
    while not running.done():
        time.sleep(0.5)
        admin.execute(f"SELECT {'pg_cancel_backend' if CONTROL else 'stop'}({pid})")
    verdict(running.result() == "ERROR 57014", f"expected the statement to be cancelled, got {running.result()}")
