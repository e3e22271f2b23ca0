#!/usr/bin/python3
"""A client that was shown the value which another would leave gets 40001 if that one then fails, however it ends its own transaction."""
from crowd import Client
from loans import SCHEMA, TAKE, lend, loans, turn_on
from rig import cluster, connect, verdict

RETRY = "ERROR 40001"
ENDINGS = {"COMMIT": "COMMIT", "ROLLBACK": "ROLLBACK", "SELECT 1 / 0": "ERROR 22012", "SELECT count(*) FROM sales WHERE product = {}": [(1,)]}

turn_on()
with cluster("shared", nodes=1, routers=1) as c:
    router, wrong, rows = c.routers()[0], [], iter(range(1, 20))
    connect(router).execute(SCHEMA)
    first, second, direct = Client(router), Client(router), connect(c.primary("shared")["dsn"])
    for fails in (False, True):
        for ending, usual in ENDINGS.items():
            row = next(rows)
            direct.execute("INSERT INTO buyers VALUES (%s)", [100 + row])
            lend(c, TAKE.format(0))
            for sql in ("BEGIN", TAKE.format(row), f"INSERT INTO sales VALUES ({100 + row}, {row}, 1)"):
                first(sql).result()
            direct.execute(f"BEGIN; DELETE FROM buyers WHERE id = {100 + row}")  # which keeps the first from its commit
            before, committed = loans(c, "true"), first("COMMIT", 0)
            assert [second(sql).result() for sql in ("BEGIN", TAKE.format(row))] == ["BEGIN", [(2,)]] and loans(c, "true") > before, "the row was not handed on"
            ended = second(ending.format(row), 0.2)
            early = ended.done()
            direct.execute("COMMIT" if fails else "ROLLBACK")
            if early or (committed.result(), ended.result()) != ((RETRY, RETRY) if fails else ("COMMIT", usual)):
                wrong.append((ending, fails, early, committed.result(), ended.result()))
            second("ROLLBACK").result()

    for ending in ("COMMIT", "INSERT INTO sales VALUES (1, {}, 1)"):
        row = next(rows)
        lend(c, TAKE.format(0))
        assert [first(sql).result() for sql in ("BEGIN", TAKE.format(row))] == ["BEGIN", [(1,)]]
        direct.execute(f"{TAKE.format(row)}; INSERT INTO sales VALUES (1, {row}, 1)")
        if first(ending.format(row)).result() != RETRY:
            wrong.append((ending, "a direct client's order"))
    verdict(not wrong, f"a value that never was has stood after {wrong}")
