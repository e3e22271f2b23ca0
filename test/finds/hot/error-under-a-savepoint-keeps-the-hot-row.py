#!/usr/bin/python3
"""An order keeps no hot row whose update an error under a savepoint has undone."""
from concurrent.futures import wait

from crowd import STOCK, Client, compare

SELL = "UPDATE stock SET qty = qty - {0} WHERE id = 1 AND qty >= {0}".format


def case(failing: list[str], other: list[str], *then: str):
    def play(dsn: str) -> str:
        a, b = Client(dsn), Client(dsn)
        b("UPDATE stock SET qty = 1000 WHERE id = 1").result()
        for sql in ("BEGIN", "SAVEPOINT s", *failing, "SELECT 1 / 0", *then):
            a(sql)
        waiting = wait([b(sql) for sql in ("BEGIN", *other, "COMMIT")], 30).not_done
        wait([a("ROLLBACK"), b("SELECT")])
        return "waits" if waiting else "goes on"
    return play


compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY, n int)", {
    "a ticket": case([SELL(1), "INSERT INTO orders (n) VALUES (1) RETURNING id"], [SELL(1), "INSERT INTO orders (n) VALUES (2) RETURNING id"]),
    "an interest": case([SELL(1)], [SELL(999)]),
    "an interest, after the rollback": case([SELL(1)], [SELL(999)], "ROLLBACK TO s"),
}, defers=True)
