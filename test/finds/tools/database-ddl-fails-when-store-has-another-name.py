#!/usr/bin/python3
"""ALTER DATABASE ... SET, GRANT ON DATABASE and ALTER ROLE ... IN DATABASE work once a group has moved to an external store
whose database has another name.

Control: both databases have one name.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as target, adopted() as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE web")
    if not CONTROL:
        connect(target.replace("/app", "/postgres")).execute("ALTER DATABASE app RENAME TO billing")
        target = target.replace("/app", "/billing")
    c.init(first, external={"billing": target})
    c.run()
    c.split("g", "t", "billing")
    conn = connect(c.router())
    got = [answer(conn, sql) for sql in (
        "ALTER DATABASE app SET TimeZone = 'Asia/Tokyo'", "GRANT CONNECT ON DATABASE app TO web", "ALTER ROLE web IN DATABASE app SET search_path = a")]
    expected = ["ALTER DATABASE", "GRANT", "ALTER ROLE"]
    verdict(got == expected, f"expected {expected}, got {got}")
