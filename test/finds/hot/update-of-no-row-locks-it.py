#!/usr/bin/python3
"""A guarded update that is answered `UPDATE 0`, after another hot update, leaves its row free once its transaction has become a holder."""
from concurrent.futures import wait

from crowd import STOCK, Client, compare

SELL = "UPDATE stock SET qty = qty - {1} WHERE id = {0} AND qty >= {1}".format
ORDER = "INSERT INTO orders (n) SELECT qty FROM stock WHERE id = 1"  # which makes it a holder


def restock(dsn: str) -> list:
    buyer, clerk = Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL(1, 1), SELL(3, 1), ORDER):
        buyer(sql)
    added = clerk("UPDATE stock SET qty = qty + 50 WHERE id = 3")
    waits = bool(wait([added], 8).not_done)
    return [f"waits: {waits}", buyer("COMMIT").result(), added.result()]


def baskets(dsn: str) -> list:
    a, b = Client(dsn), Client(dsn)
    steps = [a("BEGIN"), b("BEGIN"), b("SET LOCAL lock_timeout = 500"), a(SELL(1, 1)), a(SELL(2, 5000))]
    a(ORDER)
    steps += [b(SELL(2, 1), 2), b("COMMIT", 2), a("COMMIT")]
    return [step.result() for step in steps]


compare(STOCK + "INSERT INTO stock VALUES (2, 1000), (3, 0); CREATE TABLE orders (id serial PRIMARY KEY, n int)", {"a restock": restock, "two baskets": baskets}, defers=True)
