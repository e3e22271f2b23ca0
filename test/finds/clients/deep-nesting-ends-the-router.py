#!/usr/bin/python3
"""No one statement here is too deep for the parser. But DO blocks and strings within each other, and views of views add up.
Each must be answered or refused, by a router that stays up and small. There is no fault. CONTROL=1 makes them shallow."""
import pathlib
import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

LEVELS, MOST_KIB = 1 if CONTROL else 300, 1 << 20


def nested(levels: int, before: str, inner: str, after: str) -> str:
    tags = [f"$t{n}$" for n in range(3 if CONTROL else levels)]
    return "".join(before % tag for tag in tags) + inner + "".join(after % tag for tag in reversed(tags))


with cluster("shared,s1", nodes=1, routers=1) as c:
    router, wrong = c.routers()[0], []
    bystander = connect(router)
    bystander.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    views = "".join(f"CREATE VIEW v{n + 1} AS SELECT {'(SELECT ' * LEVELS} max(id) FROM v{n} {')' * LEVELS} AS id;" for n in range(60))
    bystander.execute("CREATE VIEW v0 AS SELECT id FROM orders JOIN invoices USING (id)")
    for name, ddl, sql in (
        ("views", views, "TABLE v60"),
        ("blocks", "", "DO $$BEGIN IF false THEN " + nested(5000, "DO %sBEGIN ", "NULL;", " END%s;") + " END IF; END$$"),
        ("strings", "", "DO $$BEGIN EXECUTE 'SELECT ' || quote_literal(" + nested(5000, "%s ", "SET a.b = 1", " %s") + "); END$$"),
    ):
        if ddl:
            bystander.execute(ddl)
        got = answer(connect(router), sql)
        if answer(bystander, "SELECT 1") != [(1,)]:
            verdict(False, f"{name}: expected the router to go on, but another session has lost it")
        peak = int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{c.pids('router-1')[0]}/status").read_text())[0])
        print(f"  {name}: {got}, {peak >> 10} MiB", flush=True)
        if got == "ERROR None" or peak > MOST_KIB:
            wrong.append(f"{name}: got {got}, and the router took {peak >> 10} MiB")
    verdict(not wrong, "; ".join(wrong) or "each is answered or refused")
