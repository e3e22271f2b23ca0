#!/usr/bin/python3
"""A move to another database of a seeded store's server is blocked, since changes to roles would then wait for themselves."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as own, adopted() as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE t (k int PRIMARY KEY)")
        direct.execute("CREATE DATABASE billing")
    c.init(first, external={"billing": own if CONTROL else first.replace("/app", "/billing")})
    c.run()
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    if c("move", "g", "--to", "billing", check=False).returncode:
        verdict(not CONTROL, "the move was refused")
    conn = connect(c.router())
    conn.execute("SET statement_timeout = '10s'")
    got = answer(conn, "CREATE ROLE newcomer")
    verdict(got == "CREATE ROLE", f"expected CREATE ROLE, got {got}")
