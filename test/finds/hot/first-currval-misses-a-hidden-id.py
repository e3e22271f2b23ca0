#!/usr/bin/python3
"""A user's first currval or lastval gives the id of an insert that had no RETURNING and followed a deferred update. It never gives an older one."""
from crowd import SELL, STOCK, deferred, heat, run
from rig import answer, cluster, connect, plain, verdict
from turns import until

SCHEMA = STOCK + "CREATE TABLE bills (id serial PRIMARY KEY, n int UNIQUE); CREATE TABLE lines (id serial); INSERT INTO bills (n) VALUES (0)"
RESET = "DELETE FROM bills WHERE n IS NULL; SELECT setval('bills_id_seq', 100), setval('lines_id_seq', 200)"
BILL, LINE = "INSERT INTO bills DEFAULT VALUES", "INSERT INTO lines DEFAULT VALUES"
ASK, BOTH = "SELECT currval('bills_id_seq'), lastval()", "SELECT currval('bills_id_seq'), currval('lines_id_seq'), lastval()"
KEPT = [[SELL, BILL, ASK], [SELL, BILL, LINE, BOTH], [SELL, BILL, "SELECT count(*) FROM bills", ASK], ["SELECT nextval('lines_id_seq') + 0", SELL, BILL, BOTH],
        [SELL, BILL, "INSERT INTO lines VALUES (currval('bills_id_seq')) RETURNING id"]]
NEVER_DRAWN = [[SELL, BILL, "SAVEPOINT s", BILL, "ROLLBACK TO s", ASK], [SELL, BILL, "INSERT INTO bills (n) VALUES (0) ON CONFLICT DO NOTHING", ASK]]


def defers(statements: list[str]) -> bool:
    users.append(f"clerk{len(users)}")
    db.execute(f"CREATE ROLE {users[-1]} SUPERUSER LOGIN PASSWORD 'clerk'")
    db.execute(RESET)
    with connect(router, user=users[-1], password="clerk") as conn:
        heat(router)
        before = deferred(c)
        got[:] = [answer(conn, sql) for sql in ("BEGIN", *statements, "ROLLBACK")]
    return deferred(c) >= before + 2


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, users, got, wrong = c.routers()[0], [], [], []
    db, one = connect(router), connect(reference)
    for conn in (db, one):
        conn.execute(SCHEMA)
    for statements in KEPT + NEVER_DRAWN:
        one.execute(RESET)
        expected = run(reference, ["BEGIN", *statements, "ROLLBACK"])
        until(lambda: defers(statements), "the insert was not deferred")
        if got != expected and (statements in KEPT or got[-2] != "ERROR 0A000"):
            wrong.append((statements, got[:], expected))
    verdict(not wrong, f"differences from one PostgreSQL: {wrong}")
