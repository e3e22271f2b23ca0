#!/usr/bin/python3
"""An insert under row security is deferred if its policies read only the row, the role and custom settings. It must get PostgreSQL's answers:
a policy's refusal and a hidden row's key come at the statement, and orders of different tenants and roles all commit beside each other.

CONTROL=1 sends no crowd, so nothing is deferred.
"""
import re
import urllib.request
from typing import Any

from crowd import SELL, STOCK, commit_together, heat, run
from rig import CONTROL, Cluster, cluster, connect, plain, verdict

SCHEMA = STOCK + """CREATE ROLE clerk; CREATE ROLE trainee IN ROLE clerk; CREATE ROLE stranger;
    CREATE TABLE orders (id serial PRIMARY KEY, tenant int NOT NULL, number int, total int DEFAULT 0, UNIQUE (tenant, number));
    CREATE POLICY own ON orders TO clerk USING (tenant = current_setting('app.tenant')::int);
    CREATE POLICY small ON orders AS RESTRICTIVE FOR INSERT TO trainee WITH CHECK (total < 100);
    CREATE TABLE codes (code text PRIMARY KEY, maker name DEFAULT current_user); INSERT INTO codes VALUES ('taken', 'nobody');
    CREATE POLICY own ON codes USING (maker = current_user);
    CREATE TABLE behind (id serial PRIMARY KEY, tenant int); INSERT INTO behind SELECT generate_series(1, 9), 0;
    CREATE POLICY own ON behind USING (tenant = 1);
    CREATE TABLE sealed (id int PRIMARY KEY); INSERT INTO sealed VALUES (1); CREATE POLICY anyone ON sealed FOR INSERT WITH CHECK (true);
    CREATE TABLE gated (id int PRIMARY KEY); INSERT INTO gated VALUES (1); CREATE POLICY open ON gated USING (current_setting('app.tenant') = '1');
    CREATE TABLE listed (id int); CREATE POLICY in_stock ON listed USING (id IN (SELECT id FROM stock));
    GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC;"""
TABLES = ["orders", "codes", "behind", "sealed", "gated", "listed"]
SCHEMA += "".join(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;" for table in TABLES)


def order(*statements: str, role: str = "clerk", tenant: int = 1) -> list[str]:
    return [f"SET LOCAL ROLE {role}", f"SET LOCAL app.tenant = {tenant}", SELL, *statements]


def place(values: str) -> str:
    return f"INSERT INTO orders (tenant, number, total) VALUES ({values})"


CASES = {
    "its own tenant": order(place("1, 1, 500")),
    "another tenant": order(place("2, 1, 500")),
    "a restrictive policy that holds": order(place("1, 2, 50"), role="trainee"),
    "one that does not": order(place("1, 3, 500"), role="trainee"),
    "a role with no policy": order(place("1, 4, 0"), role="stranger"),
    "the owner": order(place("2, 5, 0"), role="app"),
    "a duplicate": order(place("1, 1, 0")),
    "a duplicate that is skipped": order(place("1, 1, 0") + " ON CONFLICT DO NOTHING"),
    "a hidden row's key": order("INSERT INTO codes VALUES ('taken')"),
    "a free key": order("INSERT INTO codes VALUES ('free') RETURNING maker"),
    "a hidden row's id": order("INSERT INTO behind (tenant) VALUES (1)"),
    "a key in a table that it cannot read": order("INSERT INTO sealed VALUES (1)"),
    "a row that it may insert and not see": order("INSERT INTO sealed VALUES (2) RETURNING id"),
    "a policy with no column": order("INSERT INTO gated VALUES (2)", "INSERT INTO gated VALUES (1)"),
    "a policy with a subquery": order("INSERT INTO listed VALUES (1)", "INSERT INTO listed VALUES (7)"),
    "a change of tenant": order(place("1, 6, 0"), "SET LOCAL app.tenant = 2", place("2, 6, 0")),
    "a read of its own row as another tenant": order(place("1, 7, 0"), "SET LOCAL app.tenant = 2", "SELECT number FROM orders WHERE tenant = 1 AND number = 7"),
    "an update of its own row": order(place("1, 8, 0"), "UPDATE orders SET tenant = 2 WHERE tenant = 1 AND number = 8"),
    "a duplicate, in a session of another tenant": ["SET app.tenant = 2", "COMMIT", "BEGIN", *order(place("1, 1, 0"))],
    "no tenant": ["SET LOCAL ROLE clerk", SELL, place("1, 9, 0")],
    "row_security off": order("SET LOCAL row_security = off", place("1, 10, 0")),
}
TOGETHER = [order(place(f"{tenant}, {20 + n}, 0"), role=role, tenant=tenant)
            for n, (role, tenant) in enumerate([("clerk", 1), ("clerk", 2), ("trainee", 3), ("clerk", 1), ("app", 4)])]


def rows(dsn: str) -> list[Any]:
    return run(dsn, ["SELECT tenant, number, total FROM orders ORDER BY 1, 2", *(f"SELECT * FROM {table} ORDER BY 1" for table in TABLES[1:])])


def deferred_orders(c: Cluster) -> int:
    page = urllib.request.urlopen(f"http://{c.status()['routers'][0]['http']}/metrics").read().decode()
    return sum(map(int, re.findall(r'^cleave_hot_deferred_total\{table="public.orders"\} (\d+)$', page, re.M)))


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    for name, case in CASES.items():
        if not CONTROL:
            heat(router)
        got, expected = (run(dsn, ["BEGIN", *case, "COMMIT"]) + rows(dsn) for dsn in (router, reference))
        if got != expected:
            wrong.append(name)
            print(f"{name}\n  expected {expected}\n  got      {got}")
    if not CONTROL:
        before = deferred_orders(c)
        commit_together(router, TOGETHER)
        for statements in TOGETHER:
            run(reference, ["BEGIN", *statements, "COMMIT"])
        assert before and deferred_orders(c) > before + 1, "no order was deferred"
        wrong += ["several tenants"] * (rows(router) != rows(reference))
    verdict(not wrong, f"{len(wrong)} cases differ from one PostgreSQL {wrong}")
