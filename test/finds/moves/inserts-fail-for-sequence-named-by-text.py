#!/usr/bin/python3
"""A table takes inserts after a flip although its default names a sequence as text, as schemas from old dumps do. CONTROL=1 names it in
the usual way.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

SEQUENCE = "'order_ids'" if CONTROL else "('order_ids'::text)::regclass"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE SEQUENCE order_ids")
    db.execute(f"CREATE TABLE orders (id bigint PRIMARY KEY DEFAULT nextval({SEQUENCE}), total int)")
    db.execute("INSERT INTO orders (total) VALUES (1)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    print(c("check", "g", "--to", "s1", "--all", check=False).stdout.strip())
    if run(c, "move", "g", "--to", "s1"):
        run(c, "flip", "g")
    got = answer(db, "INSERT INTO orders (total) VALUES (2) RETURNING id")
    verdict(got == [(2,)], f"expected [(2,)], got {got}")
