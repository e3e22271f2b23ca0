#!/usr/bin/python3
"""An order that was told "UPDATE 1" is placed, although smaller ones would leave too little for it and enough for their like."""
from typing import Any

from crowd import STOCK, Client, compare

TAKE = "UPDATE stock SET qty = qty - {0} WHERE id = 1 AND qty >= {0}"


def play(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)
    for sql in ("BEGIN", TAKE.format(50)):
        shopper(sql).result()
    for _ in range(96):
        other(TAKE.format(10), 0)
    other("SELECT", 20)
    return shopper("COMMIT").result()


compare(STOCK, {"many small orders": play})
