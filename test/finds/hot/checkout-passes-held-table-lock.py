#!/usr/bin/python3
"""While another client holds LOCK TABLE, a checkout's write waits for it, or meets its lock_timeout."""
import time
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare, run

SCHEMA = STOCK + "CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 10); CREATE TABLE orders (price int)"


def reprice(mode: str) -> Callable[[str], Any]:
    """With checkouts shut out, a job changes the price and reprices all orders. No order can be left at the old price."""
    def play(dsn: str) -> dict[str, Any]:
        run(dsn, ["BEGIN", SELL, "INSERT INTO orders VALUES (1)", "COMMIT"])  # the router has seen these statements before
        job, shopper = Client(dsn), Client(dsn)
        for sql in ("BEGIN", f"LOCK TABLE stock IN {mode} MODE", "UPDATE prices SET price = price + 10", "UPDATE orders SET price = (SELECT price FROM prices)"):
            job(sql).result()
        shopper("BEGIN")
        shopper(SELL)
        price = shopper("SELECT price FROM prices WHERE id = 1")
        job("COMMIT").result()
        if isinstance(price.result(), list):
            shopper(f"INSERT INTO orders VALUES ({price.result()[0][0]})")
        shopper("COMMIT").result()  # a 40001 would be right here
        return {"orders at an old price": job("SELECT count(*) FROM orders WHERE price <> (SELECT price FROM prices)").result()}
    return play


def timeout(dsn: str) -> list[Any]:
    job = Client(dsn)
    job("BEGIN")
    job("LOCK TABLE stock IN SHARE MODE").result()
    time.sleep(0.2)
    answers = run(dsn, ["BEGIN", "SET LOCAL lock_timeout = '300ms'", SELL, "COMMIT"])
    job("COMMIT").result()
    return answers


compare(SCHEMA, {"SHARE": reprice("SHARE"), "EXCLUSIVE": reprice("EXCLUSIVE"), "lock_timeout": timeout})
