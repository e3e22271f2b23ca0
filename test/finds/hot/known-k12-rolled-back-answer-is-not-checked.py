#!/usr/bin/python3
"""What an update tells its client inside a savepoint stays true after a rollback to that, if the transaction had the row before."""
from typing import Any

from crowd import STOCK, Client, compare


def play(dsn: str) -> dict[str, Any]:
    """The shopper holds the row from its first update on, so the stock that it saw inside the savepoint is there when it commits."""
    shopper, other = Client(dsn), Client(dsn)
    shopper("BEGIN")
    shopper("UPDATE stock SET note = 'there was stock' WHERE id = 1")
    shopper("SAVEPOINT a")
    told = shopper("UPDATE stock SET qty = qty - 1 WHERE id = 1 AND qty > 0").result()
    shopper("ROLLBACK TO a")
    emptied = other("UPDATE stock SET qty = 0, note = 'emptied' WHERE id = 1")
    shopper("COMMIT").result()
    emptied.result()
    return {"told": told, "row": other("SELECT qty, note FROM stock WHERE id = 1").result()}


compare(STOCK + "ALTER TABLE stock ADD note text", {"a trial update": play})
