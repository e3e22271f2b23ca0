#!/usr/bin/python3
# Judges time.
"""A checkout reads back its new row at once, also if the table has a char(n) column."""
import time
from collections.abc import Callable

from crowd import SELL, STOCK, compare, run

SCHEMA = STOCK + "CREATE TABLE orders (id int PRIMARY KEY, currency char(3))"


def checkout(*statements: str) -> Callable[[str], list[object]]:
    def play(dsn: str) -> list[object]:
        start = time.time()
        answers = run(dsn, ["BEGIN", SELL, *statements, "COMMIT"])
        print(f"  it took {time.time() - start:.1f} s")
        return [*answers, "within 5 s" if time.time() - start < 5 else "over 5 s"]
    return play


compare(SCHEMA, {
    "the first checkout": checkout("INSERT INTO orders VALUES (1, 'USD')", "SELECT id FROM orders WHERE id = 1"),
    "the second": checkout("INSERT INTO orders VALUES (2, 'USD')", "SELECT id FROM orders WHERE id = 2"),
    "a constant written with N": checkout("INSERT INTO orders VALUES (3, N'USD')"),
})
