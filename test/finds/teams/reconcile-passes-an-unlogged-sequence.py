#!/usr/bin/python3
"""check blocks a move because a sequence is unlogged. The operator runs SET LOGGED on the first store directly, and then `cleave reconcile`, which says
that the stores agree. The target, seeded earlier, still has it unlogged. move, flip and finish pass, and the catalog shows a logged sequence.
After the loss of one primary it starts at 1 again, and invoice numbers are given twice. Breaks T3, T15 and P1. Same kind as operator/reconcile-forgives-real-differences.
Cause: describeSQL in internal/move/seed/describe.go leaves relpersistence out. The capture refuses an unlogged table in the target, but no sequence."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import until
from rig import CONTROL, answer, cluster, connect, verdict

INVOICE = "INSERT INTO invoices DEFAULT VALUES RETURNING number"

with cluster(routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE UNLOGGED SEQUENCE numbers;
        CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), number int DEFAULT nextval('numbers'))""")
    c.split("orders", "orders", "s1")
    connect(router if CONTROL else c.primary("shared")["dsn"]).execute("ALTER SEQUENCE numbers SET LOGGED")
    for command in "reconcile", "group create billing --owner billing --tables invoices", "move billing --to s1", "flip billing", "finish billing --yes":
        if (done := c(*command.split(), check=False)).returncode:
            verdict("numbers" in done.stderr, done.stderr)
    given = [answer(connect(router), INVOICE)[0][0] for _ in range(3)]
    lost = c.primary("s1")["name"]
    c.kill(lost)
    until(lambda: c.primary("s1")["name"] != lost)
    number, = until(lambda: connect(router).execute(INVOICE).fetchone())
    verdict(number not in given, f"invoices got the numbers {given}, and after a failover {number}")
