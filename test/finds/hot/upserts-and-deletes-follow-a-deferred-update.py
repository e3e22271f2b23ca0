#!/usr/bin/python3
"""An upsert or a delete in another store leaves an update deferred, unless orders meet on its row. A delete misses no row of an order ahead of it."""
import itertools
from typing import Any

from crowd import Client, heat
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock SELECT generate_series(0, 2), 1000000;
    CREATE TABLE b_cart (buyer int, item int); INSERT INTO b_cart SELECT n / 2, n FROM generate_series(1, 2000) n;
    CREATE TABLE b_points (buyer int PRIMARY KEY, n int); INSERT INTO b_points SELECT 2 * generate_series(0, 500), 7;
    CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk"""
EMPTY = "DELETE FROM b_cart WHERE buyer = #"
EARN = "INSERT INTO b_points AS p VALUES (#, 1) ON CONFLICT (buyer) DO UPDATE SET n = p.n + 1 RETURNING n"
# What follows the update, with # for the buyer, and whether that takes the row.
CASES = {
    EMPTY: False,
    EARN: False,
    EARN.replace("#", "0") + ", buyer": True,
    EARN.replace("p.n + 1", "(SELECT count(*) FROM b_points)"): True,
    "UPDATE stock SET qty = 0 WHERE id = 9": True,
}
buyers = itertools.count(1)


def order(sql: str, buyer: int) -> list[str]:
    tenant = 1 + buyer % 2
    return ["BEGIN", f"SET LOCAL app.tenant = {tenant}", f"UPDATE stock SET qty = qty - 1 WHERE id = {tenant}", sql.replace("#", str(buyer))]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router, rival, one = connect(c.routers()[0]), connect(c.routers()[0]), connect(reference)
    for conn in (router, one):
        conn.execute(SCHEMA)
    c.split("g", "b_*", "s1")
    for conn in (router, rival, one):
        conn.execute("SET ROLE clerk")
    direct, wrong = connect(c.primary("shared")["dsn"]), []

    def took() -> bool:
        return bool(answer(direct, "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL AND application_name !~ '^cleave'"))

    for statement, takes in CASES.items():
        for last in [False] * 18 + [True]:
            if last:
                heat(c.routers()[0])
            script = order(statement, next(buyers))
            got: list[Any] = [answer(router, sql) for sql in script]
            if last and took() != takes:
                wrong.append(f"{statement} takes the row: {not takes}")
            if [*got, answer(router, "COMMIT")] != (expected := [answer(one, sql) for sql in [*script, "COMMIT"]]):
                wrong.append(f"got {got}, expected {expected}")
    wrong += [sql for sql in ("TABLE b_cart ORDER BY 2", "TABLE b_points ORDER BY 1") if answer(router, sql) != answer(one, sql)]

    heat(c.routers()[0])
    buyer = next(buyers)
    for sql in order(EMPTY, buyer):
        router.execute(sql)
    rival.execute(f"INSERT INTO b_cart VALUES ({buyer}, 0)")
    if not took():  # the rival has had the row after its insert, so the delete would have to find that
        ahead = [answer(rival, sql) for sql in order("COMMIT", buyer)][-1]
        if ahead == answer(router, "COMMIT") == "COMMIT":
            wrong.append("a delete has missed the row of an order ahead of it")

    heat(c.routers()[0])  # two orders fill each other's carts, and the second asks to commit first
    clients, pair = [Client(c.routers()[0]), Client(c.routers()[0])], [900, 902]
    sent = [client(sql, 0.1) for client, own, other in zip(clients, pair, pair[::-1])
            for sql in ["SET ROLE clerk", *order(EMPTY, own), f"INSERT INTO b_cart VALUES ({other}, 0)"]]
    for each in [*sent, *[client("COMMIT", 0.1) for client in clients[::-1]]]:
        each.result()
    if answer(router, "SELECT count(*) FROM b_cart WHERE buyer IN (900, 902) AND item = 0") == [(2,)]:
        wrong.append("each of two deletes has missed the other order's row")
    verdict(not wrong, "\n".join(wrong))
