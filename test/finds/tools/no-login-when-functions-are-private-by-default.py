#!/usr/bin/python3
"""Ordinary roles log in and write although the adopted database has ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
for cleave's user.

Control: the default privileges are PostgreSQL's.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted() as c:
    with connect(first) as direct:
        if not CONTROL:
            direct.execute("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
        direct.execute("CREATE ROLE web LOGIN PASSWORD 'pw'; CREATE TABLE t (k int PRIMARY KEY); GRANT ALL ON t TO web")
    c.init(first)
    c.run()
    c.split("g", "t", "s1")
    try:
        got = answer(connect(c.router("web")), "INSERT INTO t VALUES (1)")
    except psycopg.OperationalError as error:
        got = str(error)
    verdict(got == "INSERT 0 1", f"expected INSERT 0 1, got {got}")
