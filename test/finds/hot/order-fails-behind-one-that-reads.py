#!/usr/bin/python3
"""Two orders are shown an id after their updates, and go on to read a table. The second waits for the first, and both commit."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

ORDER = ["BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id > 0"]
REST = ["SELECT count(*) FROM prices", "COMMIT"]


def play(dsn: str) -> Any:
    clients = Client(dsn), Client(dsn)
    answers = [client(sql, 0.15) for part in (ORDER, REST) for client in clients for sql in part]
    return [answer.result() for answer in answers]


compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE prices (cents int)", {"both read": play}, defers=True)
