#!/usr/bin/python3
"""An order that was told "UPDATE 1" is placed, however long it takes and however much others want meanwhile."""
from typing import Any

from crowd import STOCK, Client, compare

TAKE = "UPDATE stock SET qty = qty - {0} WHERE id = 1 AND qty >= {0}"


def play(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)
    for sql in ("BEGIN", TAKE.format(1)):
        shopper(sql).result()
    rest = other(TAKE.format(1000), 2)
    return shopper("COMMIT").result(), rest.result()


compare(STOCK, {"another buys all that there was": play})
