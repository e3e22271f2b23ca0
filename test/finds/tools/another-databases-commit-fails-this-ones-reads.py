#!/usr/bin/python3
"""Two databases of one server are each split by a cluster of their own. A read of one is served while a cross-store commit of the other is under way.
A deferred key holds that commit open. CONTROL=1 lets it end before the read."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import ops
from rig import CONTROL, PORT, answer, connect, verdict

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0);
    CREATE TABLE coupons (code int UNIQUE DEFERRABLE INITIALLY DEFERRED); CREATE TABLE orders (item int)"""
ORDER = "BEGIN; UPDATE stock SET sold = sold + 1 WHERE id = 1; INSERT INTO coupons VALUES (1); INSERT INTO orders VALUES (1); COMMIT"


def order(dsn: str) -> bool:
    with connect(dsn) as conn:
        return not any(str(answer(conn, statement)).startswith("ERROR") for statement in ORDER.split("; "))


with ops.server(PORT + 190) as url, ops.adopted() as ours, ops.adopted() as theirs, ThreadPoolExecutor(1) as thread:
    direct = connect(url)
    direct.execute("CREATE DATABASE other")
    for c, database, store, port in (ours, url, "s1", PORT), (theirs, url.removesuffix("app") + "other", "s2", PORT + 90):
        connect(database).execute(SCHEMA)
        ops.PORT = port
        c.init(database, store)
        c.run(180)
        c.split("g", "stock,coupons", store)
    reader, other = connect(ours.router()), theirs.router()
    assert ops.until(lambda: order(ours.router()), 120)
    with connect(other) as rival:
        rival.execute("BEGIN; INSERT INTO coupons VALUES (1)")
        waiting = thread.submit(order, other)
        assert ops.until(lambda: direct.execute("SELECT FROM pg_prepared_xacts").rowcount, 120)
        if CONTROL:
            rival.execute("ROLLBACK")
            waiting.result()
        got = [answer(reader, "SELECT count(*) FROM orders") for _ in range(5)]
        rival.execute("ROLLBACK")
    verdict(got == [[(1,)]] * 5, f"five counts of one order gave {got}")
