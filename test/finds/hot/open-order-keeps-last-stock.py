#!/usr/bin/python3
"""An order that was told "UPDATE 1" is placed although another client wants the last ten units, or adds a check that its rows pass."""
from collections.abc import Callable
from typing import Any

from crowd import STOCK, Client, compare

SCHEMA = STOCK + "INSERT INTO stock VALUES (2, 10); CREATE TABLE orders (n int)"
TAKE = "UPDATE stock SET qty = qty - 1 WHERE id = {} AND qty > 0"


def beside(product: int, others: list[str]) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper, other = Client(dsn), Client(dsn)
        for sql in ("BEGIN", TAKE.format(product), "INSERT INTO orders VALUES (1)"):
            shopper(sql).result()
        done = [other(sql, 1 / len(others)) for sql in others]
        return shopper("COMMIT").result(), [d.result() for d in done]
    return play


compare(SCHEMA, {"the last units": beside(2, [TAKE.format(2)] * 10), "a new check": beside(1, ["ALTER TABLE orders ADD CHECK (n > 0)"])})
