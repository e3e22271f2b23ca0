#!/usr/bin/python3
# Expected to fail.
"""The adopted database has a user `cleave`, as the manual says. Its password is changed through a router, and in the password file,
and cleave is restarted. The change has also replaced the password of the managed store's own user of that name, which comes from
the secret. So nothing can log in to that store again, and its tables are out of reach. Breaks B3, and "the role that cleave logs
in with keeps its own password in each store" (docs/external.md).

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
