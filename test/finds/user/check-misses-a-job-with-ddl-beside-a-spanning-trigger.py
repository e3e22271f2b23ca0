#!/usr/bin/python3
# Expected to fail.
"""A recurring import makes a work table, writes a table whose trigger uses another group, and drops the work table, in one transaction.
Routers record it twenty times, and `check` and `flip` pass. Afterwards each run gets 0A000, because spanning code is refused after DDL.
Breaks K2 and T2: recorded traffic that would be refused must block. CONTROL=1 leaves the DDL out.

Cause: routineFor in internal/router/front/routine.go refuses once the transaction has changed the schema. A transaction's record
(internal/move/traffic) has no such mark, so judgeTransaction in internal/move/check/traffic.go calls it kept.
"""
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SALE = "INSERT INTO sales (item) VALUES (1)"
JOB = ["BEGIN", SALE, "COMMIT"] if CONTROL else ["BEGIN", "CREATE TABLE work (item int)", SALE, "DROP TABLE work", "COMMIT"]


def run(conn):
    return [got for sql in JOB if "ERROR" in (got := answer(conn, sql))][:1]


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""
        CREATE TABLE stock (item int PRIMARY KEY, units int); INSERT INTO stock VALUES (1, 1000000);
        CREATE TABLE sales (id serial PRIMARY KEY, item int);
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET units = units - 1 WHERE item = NEW.item; RETURN NULL; END $$;
        CREATE TRIGGER take AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION take()""")
    c("group", "create", "g", "--owner", "g", "--tables", "sales")
    deadline, seen = time.monotonic() + 60, []
    while not seen and time.monotonic() < deadline:
        for _ in range(20):
            assert not run(conn)
        seen = [f for f in json.loads(c("check", "g", "--to", "s1", "--json", check=False).stdout)["findings"] if f["kind"] == "transaction"]
    print(" ", [(f["verdict"], f["detail"]) for f in seen])
    if c("move", "g", "--to", "s1", check=False).returncode or c("flip", "g", check=False).returncode:
        verdict(not CONTROL, "the move or the flip is refused")
    errors = run(conn)
    verdict(not errors, f"expected a blocker or a working job, got no blocker, and then {errors}")
