#!/usr/bin/python3
# Expected to fail.
"""An order that was told `UPDATE 1` is placed, also if the rest is wanted by a transaction that has locked a hot row, written its store or run SET."""
from crowd import STOCK, Client, compare, run

TAKE = "UPDATE stock SET qty = qty - {1} WHERE id = {0} AND qty >= {1}".format


def case(first: str):
    def play(dsn: str) -> tuple:
        run(dsn, ["UPDATE stock SET qty = 1000 WHERE id = 1"])
        shopper, other = Client(dsn), Client(dsn)
        for sql in ("BEGIN", TAKE(1, 1)):
            shopper(sql).result()
        rest = [other(sql, 1) for sql in ("BEGIN", first, TAKE(1, 1000), "COMMIT")]
        return shopper("COMMIT").result(), rest[-2].result(), rest[-1].result()
    return play


compare(STOCK + "INSERT INTO stock VALUES (2, 5); CREATE TABLE log (n int)", {
    "FOR UPDATE first": case("SELECT qty FROM stock WHERE id = 1 FOR UPDATE"),
    "second in its basket": case(TAKE(2, 1)),
    "after SET": case("SET lock_timeout = '20s'"),
    "after a write": case("INSERT INTO log SELECT 1"),
}, defers=True)
