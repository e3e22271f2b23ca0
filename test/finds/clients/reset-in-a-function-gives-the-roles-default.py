#!/usr/bin/python3
"""A function runs RESET of a setting that the client gave at its login. For the rest of that statement the setting has its role's
default, where PostgreSQL goes back to the client's value.

CONTROL=1 leaves the RESET out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0], options="-c work_mem=7MB")
    conn.execute(f"""CREATE FUNCTION afresh() RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN {"" if CONTROL else "RESET work_mem;"} RETURN current_setting('work_mem'); END $$""")
    got = answer(conn, "SELECT afresh()")
    verdict(got == [("7MB",)], f"expected 7MB, got {got}")
