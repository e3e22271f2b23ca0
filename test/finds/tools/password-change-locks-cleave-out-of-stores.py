#!/usr/bin/python3
"""A change of the password of the adopted database's user `cleave`, sent through a router, does not lock cleave out of a managed store.

Control: the password is changed on a direct connection.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted() as c:
    with connect(first) as direct:
        direct.execute("CREATE ROLE cleave LOGIN SUPERUSER PASSWORD 'old'; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.init(first.replace("postgres:pw", "cleave:old"))
    c.run()
    c.split("g", "t", "s1")
    router = c.router()
    if answer(connect(first if CONTROL else router), "ALTER ROLE cleave PASSWORD 'new'") == "ALTER ROLE":  # a refusal is right too
        (c.dir / "shared.password").write_text("new\n")
    c.stop()
    try:
        c.run(seconds=12)
    except RuntimeError:
        print(c.status()["problems"])
    got = answer(connect(router), "TABLE t")
    verdict(got == [(1,)], f"expected [(1,)], got {got}")
