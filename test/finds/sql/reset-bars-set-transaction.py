#!/usr/bin/python3
"""BEGIN; RESET ALL (or RESET search_path, or SET LOCAL search_path TO DEFAULT); SET TRANSACTION ISOLATION LEVEL ... gets a false 25001. No move is needed.

Promise: T1. Cause: settings.Set puts the start-up values back with SELECT set_config, which takes a snapshot. CONTROL=1 resets work_mem.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    got = []
    for dsn in (c.primary("shared")["dsn"], c.routers()[0]):
        conn = connect(dsn)
        conn.execute("BEGIN")
        conn.execute("RESET work_mem" if CONTROL else "RESET search_path")
        got.append(answer(conn, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"))
    verdict(got[0] == got[1], f"PostgreSQL gave {got[0]}, and the router {got[1]}")
