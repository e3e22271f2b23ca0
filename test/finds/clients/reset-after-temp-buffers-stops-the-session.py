#!/usr/bin/python3
"""A job raises temp_buffers and fills a temporary table, and its pool then sends RESET ALL. Every later statement in the first store gets 22023,
SELECT 1 included. Nothing needs to have moved. The control raises work_mem.

Promise: settings and temporary tables last, and a statement gives one PostgreSQL's answer.
Cause: after RESET ALL the router takes the value that it reads back, which is the default, for a setting of the session's own. It gives that to the
pinned connection by set_config, which PostgreSQL refuses once a temporary table has been used. RESET itself is not checked.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

JOB = (f"SET {'work_mem' if CONTROL else 'temp_buffers'} = '64MB'", "CREATE TEMP TABLE staged (id int)", "INSERT INTO staged VALUES (1)",
       "RESET ALL", "SELECT 1", "TABLE staged", "DROP TABLE staged")

with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    expected, got = ([answer(conn, sql) for sql in JOB] for conn in map(connect, (reference, c.routers()[0])))
    verdict(got == expected, f"expected {expected}, got {got}")
