#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""A batched order rolls an insert back to a savepoint. If that insert's store is then down, its COMMIT waits with no limit. Breaks T11.

Deferral.confirmDraws (internal/router/deferral/deferred.go) calls Store.Refresh for a store that gave the order an id and that it no longer writes.
It passes the transaction's context, which has no deadline. CONTROL=1 sends no crowd, so that the order is not batched.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

LIMIT = 40  # T11 allows 10 s, or 20 s for a store that hangs
SELL = "UPDATE stock SET available = available - 1 WHERE sku = {}"
ORDER = ["BEGIN", SELL.format(1), "SAVEPOINT s", "INSERT INTO vouchers (sku) VALUES (1) RETURNING id", "ROLLBACK TO s"]


def shop() -> None:
    with connect(dsn) as conn:
        for _ in range(4):
            conn.execute("BEGIN")
            conn.execute(SELL.format(0))
            time.sleep(0.03)
            answer(conn, "COMMIT")


def start(work) -> threading.Thread:
    (thread := threading.Thread(target=work, daemon=True)).start()
    return thread


with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    app, other, got = connect(dsn), connect(dsn), {"COMMIT": "no answer"}
    app.execute("""CREATE TABLE stock (sku int PRIMARY KEY, available int); INSERT INTO stock VALUES (0, 1000), (1, 1000);
        CREATE TABLE vouchers (id serial PRIMARY KEY, sku int)""")
    c.split("billing", "vouchers", "s1")
    for _ in range(2):
        for shopper in [start(shop) for _ in range(0 if CONTROL else 6)]:
            shopper.join()
        for sql in ORDER + ["COMMIT"]:
            app.execute(sql)
    for sql in ORDER:
        app.execute(sql)
    c.kill("s1-1")
    began = time.time()
    start(lambda: got.update(COMMIT=answer(app, "COMMIT"))).join(LIMIT)
    ended, took = got["COMMIT"], time.time() - began
    other.execute("SET lock_timeout = '5s'")
    verdict(ended != "no answer", f"expected an outcome within {LIMIT} s, got {ended} after {took:.0f} s; another order of that product got {answer(other, SELL.format(1))}")
