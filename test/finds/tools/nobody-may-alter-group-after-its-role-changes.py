#!/usr/bin/python3
"""A group that has lived in one store and moved on to another can be given to another team's role, which can then change its tables. The
control moves it straight to its second store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("""CREATE ROLE owner; CREATE ROLE old_team IN ROLE owner; CREATE ROLE new_team LOGIN PASSWORD 'pw' IN ROLE owner;
        CREATE TABLE t (k int); ALTER TABLE t OWNER TO owner""")
    c("group", "create", "g", "--owner", "old", "--role", "old_team", "--tables", "t")
    for store in ["s2"] if CONTROL else ["s1", "s2"]:
        c("move", "g", "--to", store)
        c("flip", "g")
        c("finish", "g")
    c("group", "create", "g", "--owner", "new", "--role", "new_team", "--tables", "t", "--replace")
    got = answer(connect(router, user="new_team", password="pw"), "ALTER TABLE t ADD x int")
    verdict(got == "ALTER TABLE", f"expected ALTER TABLE, got {got}")
