#!/usr/bin/python3
"""No client is shown the value that an undecided order would leave, since that order may yet fail (P6)."""
from concurrent.futures import wait

from crowd import Client
from rig import answer, cluster, connect, verdict
from turns import SCHEMA, TAKE, throng

with cluster("shared", nodes=1, routers=1) as c:
    router, wrong = c.routers()[0], []
    connect(router).execute(SCHEMA)
    first, second, direct = Client(router), Client(router), connect(c.primary("shared")["dsn"])
    for row in range(1, 7):
        direct.execute(f"INSERT INTO buyers VALUES ({100 + row})")
        throng(c, TAKE.format(0), "INSERT INTO sales VALUES (1, 0, NULL)")
        for sql in ("BEGIN", TAKE.format(row), f"INSERT INTO sales VALUES ({100 + row}, {row}, 1)"):
            first(sql).result()
        answer(direct, f"BEGIN; SET LOCAL lock_timeout = 500; DELETE FROM buyers WHERE id = {100 + row}")  # which keeps the first from its commit
        second("BEGIN").result()
        shown, committed = second(TAKE.format(row), 0.2), first("COMMIT", 0)
        wait([shown], 0.5)
        direct.execute("COMMIT" if row % 2 else "ROLLBACK")
        got = shown.result(), second("COMMIT").result()
        if got != ([(1 + (committed.result() == "COMMIT"),)], "COMMIT"):
            wrong.append((committed.result(), *got))
    verdict(not wrong, f"the order ahead, the value shown and the commit were amiss in {wrong}")
