#!/usr/bin/python3
"""No client is shown the value that an undecided order would leave, since that order may yet fail (P6)."""
from concurrent.futures import wait

from crowd import Client
from rig import answer, cluster, connect, verdict
from turns import SCHEMA, TAKE, throng

with cluster("shared", nodes=1, routers=1) as c:
    router, wrong = c.routers()[0], []
    connect(router).execute(SCHEMA + "; CREATE TABLE late (n int UNIQUE INITIALLY DEFERRED)")
    first, second, direct = Client(router), Client(router), connect(c.primary("shared")["dsn"])
    for row in range(1, 7):
        direct.execute(f"INSERT INTO buyers VALUES ({100 + row})")
        throng(c, TAKE.format(0), "INSERT INTO sales VALUES (1, 0, NULL)")
        for sql in ("BEGIN", TAKE.format(row), f"INSERT INTO sales VALUES ({100 + row}, {row}, 1)"):
            first(sql).result()
        if answer(direct, f"BEGIN; SET LOCAL lock_timeout = 500; DELETE FROM buyers WHERE id = {100 + row}") == "ERROR 55P03" and row % 2:
            first("INSERT INTO late VALUES (1), (1)").result()  # it has locked its buyer, so its commit must fail otherwise
        second("BEGIN").result()
        shown, committed = second(TAKE.format(row), 0.2), first("COMMIT", 0)
        wait([shown], 0.5)
        direct.execute("COMMIT" if row % 2 else "ROLLBACK")
        got = shown.result(), second("COMMIT").result()
        if got != ([(2 - row % 2,)], "COMMIT") or committed.result() not in (("ERROR 23505", "ERROR 40001") if row % 2 else ("COMMIT",)):
            wrong.append((committed.result(), *got))
    verdict(not wrong, f"the order ahead, the value shown and the commit were amiss in {wrong}")
