#!/usr/bin/python3
# Judges time.
"""Clients that lock a hot row get it in their order of arrival, also if its key has a char(n), a date, an enum or a numeric."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, cluster, connect, metric, verdict

KEYS = {"int": "7", "text": "'north'"} if CONTROL else {"char(2)": "'N1'", "date": "'2030-05-01'", "wing": "'north'", "numeric(6)": "7"}


def booking(table: str, value: str) -> str:
    return f"BEGIN;\nUPDATE {table} SET sold = sold + 1 WHERE hall = {value} AND show = 1 RETURNING sold;\n\\sleep 20 ms\nCOMMIT;\n"


def order_of_service(dsn: str, table: str, value: str) -> list[int]:
    """Twelve clients ask, 0.1 s apart, for a row that a thirteenth has. Returns their numbers in the order in which they got it."""
    take = f"UPDATE {table} SET sold = sold + 1 WHERE hall = {value} AND show = 1 RETURNING sold"
    first, *others = conns = [connect(dsn) for _ in range(13)]
    for conn in conns:
        conn.execute("BEGIN")
    first.execute(take)

    def ask(n: int) -> int:
        time.sleep(0.1 * n)
        sold = others[n].execute(take).fetchone()[0]
        time.sleep(0.02)
        others[n].execute("COMMIT")
        return sold
    with ThreadPoolExecutor(12) as pool:
        answers = pool.map(ask, range(12))
        time.sleep(1.4)
        first.execute("COMMIT")
        return [n for _, n in sorted(zip(answers, range(12)))]


with cluster("shared", nodes=1) as c:
    routers, wrong = c.routers(), []
    admin = connect(routers[0])
    admin.execute("CREATE TYPE wing AS ENUM ('north', 'south')")
    for i, (kind, value) in enumerate(KEYS.items()):
        table = f"seats_{i}"
        admin.execute(f"CREATE TABLE {table} (hall {kind}, show int, sold int NOT NULL, PRIMARY KEY (hall, show)); INSERT INTO {table} VALUES ({value}, 1, 0)")
        Load(routers, [(booking(table, value), 1)], 0, 12, 2).result()  # the table is now hot
        served = order_of_service(routers[0], table, value)
        crowd = Load(routers, [(booking(table, value), 1)], 0, 32, 20).result()
        print(f"key ({kind}, int)\n  expected the order {sorted(served)}\n  got                {served}")
        print(f"  32 clients that keep the row for 20 ms: expected about 0.8 s each, got {crowd}", flush=True)
        if served != sorted(served) or crowd.slowest() > LIMIT or crowd.unanswered or crowd.failed():
            wrong.append(kind)
    print(dict(metric(c, "cleave_hot_slow_total")))
    verdict(not wrong, f"served out of order, or after more than 2 s, with keys of {wrong}")
