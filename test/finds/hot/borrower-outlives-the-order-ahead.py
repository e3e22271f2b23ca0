#!/usr/bin/python3
"""A client that was shown the value which another would leave gets 40001 if that one then fails, however it ends its own transaction."""
from concurrent.futures import wait

from crowd import Client
from loans import SCHEMA, TAKE, hand_on, lend, loans, until
from rig import answer, cluster, connect, verdict

RETRY = "ERROR 40001"
ENDINGS = {"COMMIT": "COMMIT", "ROLLBACK": "ROLLBACK", "SELECT 1 / 0": "ERROR 22012", "SELECT count(*) FROM sales WHERE product = {}": [(1,)]}

with cluster("shared", nodes=1, routers=1) as c:
    router, wrong, rows = c.routers()[0], [], iter(range(21, 1000))
    connect(router).execute(SCHEMA)
    first, second, direct = Client(router), Client(router), connect(c.primary("shared")["dsn"])

    def new_row() -> int:
        row = next(rows)
        direct.execute(f"INSERT INTO stock VALUES ({row}); INSERT INTO buyers VALUES ({100 + row})")
        return row

    def is_handed_on() -> bool:
        global row, committed
        row = new_row()
        hand_on(c)
        for sql in ("BEGIN", TAKE.format(row), f"INSERT INTO sales VALUES ({100 + row}, {row}, 1)"):
            first(sql).result()
        answer(direct, f"BEGIN; SET LOCAL lock_timeout = 500; DELETE FROM buyers WHERE id = {100 + row}")  # which keeps the first from its commit
        second("BEGIN").result()
        before, shown = loans(c, "true"), second(TAKE.format(row), 0.2)
        committed = first("COMMIT", 0)
        wait([shown], 2)
        if shown.done() and loans(c, "true") > before:
            assert shown.result() == [(2,)]
            return True
        direct.execute("ROLLBACK")  # the licence has run out meanwhile
        second("ROLLBACK").result()
        return False

    for fails in (False, True):
        for ending, usual in ENDINGS.items():
            until(is_handed_on, "the row was not handed on")
            ended = second(ending.format(row), 0.2)
            early = ended.done()
            direct.execute("COMMIT" if fails else "ROLLBACK")
            if early or (committed.result(), ended.result()) != ((RETRY, RETRY) if fails else ("COMMIT", usual)):
                wrong.append((ending, fails, early, committed.result(), ended.result()))
            second("ROLLBACK").result()

    for ending in ("COMMIT", "INSERT INTO sales VALUES (1, {}, 1)"):
        row = new_row()
        lend(c, TAKE.format(0))
        assert [first(sql).result() for sql in ("BEGIN", TAKE.format(row))] == ["BEGIN", [(1,)]]
        direct.execute(f"{TAKE.format(row)}; INSERT INTO sales VALUES (1, {row}, 1)")
        if first(ending.format(row)).result() != RETRY:
            wrong.append((ending, "a direct client's order"))
    verdict(not wrong, f"a value that never was has stood after {wrong}")
