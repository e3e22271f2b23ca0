#!/usr/bin/python3
# Expected to fail.
"""The database's default DateStyle is 'SQL, DMY', and a trigger on sales takes stock from a table that stays behind. Routers see that
traffic, `check` finds no blocker, and `move` and `flip` pass. Then every sale gets 0A000, because code that spans stores needs
DateStyle ISO. Breaks T2 and K2: what would be refused must block. CONTROL=1 keeps the default.

Cause: the router tests the session's DateStyle only when it hands triggers over. Survey.Statement in internal/cross/routine/ties.go,
which `check` asks, knows nothing of it, and neither recorded traffic nor the database's defaults are looked at.
"""
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SALE = "INSERT INTO sales (item) VALUES (1)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    admin = connect(dsn)
    admin.execute("""
        CREATE TABLE stock (item int PRIMARY KEY, units int); INSERT INTO stock VALUES (1, 1000000);
        CREATE TABLE sales (id serial PRIMARY KEY, item int);
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET units = units - 1 WHERE item = NEW.item; RETURN NULL; END $$;
        CREATE TRIGGER take AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION take()""")
    if not CONTROL:
        admin.execute("ALTER DATABASE app SET datestyle = 'SQL, DMY'")
    deadline = time.monotonic() + 30
    while (conn := connect(dsn)) and not CONTROL and answer(conn, "SHOW datestyle") != [("SQL, DMY",)]:
        assert time.monotonic() < deadline
        conn.close()
        time.sleep(0.2)
    c("group", "create", "g", "--owner", "g", "--tables", "sales")
    deadline, seen = time.monotonic() + 60, []
    while not seen and time.monotonic() < deadline:
        for _ in range(10):
            conn.execute(SALE)
        check = c("check", "g", "--to", "s1", "--json", check=False)
        seen = [f for f in json.loads(check.stdout)["findings"] if f["kind"] == "statement"]
    if check.returncode:
        verdict(True, "check blocks it")
    got = {}
    for step in (("move", "g", "--to", "s1"), ("flip", "g"), ("reverse", "g")):
        if c(*step, check=False).returncode:
            break
        got[step[0]] = answer(conn, SALE)
    verdict(set(got.values()) <= {"INSERT 0 1"}, f"expected a blocker or working sales, got no blocker, and after each step {got}")
