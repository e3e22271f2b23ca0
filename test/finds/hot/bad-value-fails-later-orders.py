#!/usr/bin/python3
"""An order that has been shown an id goes on to insert a value that does not fit, or that has no parent. That fails no order behind it."""
import functools
from typing import Any

from crowd import SELL, STOCK, Client, compare, run

ORDER = ["BEGIN", SELL, "INSERT INTO orders VALUES (DEFAULT, 'a') RETURNING id > 0"]


def play(dsn: str, tag: str) -> Any:
    run(dsn, [*ORDER, ORDER[-1], "COMMIT"] * 3)  # so that an order of this kind gets both its ids at once
    first, second = Client(dsn), Client(dsn)
    answers = [first(sql, 10) for sql in ORDER] + [second(sql, 0.1) for sql in ORDER]
    answers += [first(f"INSERT INTO orders VALUES (DEFAULT, '{tag}') RETURNING id > 0", 10), first("ROLLBACK", 10), second("COMMIT")]
    return [answer.result() for answer in answers]


compare(STOCK + "CREATE TABLE tags (tag text PRIMARY KEY); INSERT INTO tags VALUES ('a'); CREATE TABLE orders (id serial PRIMARY KEY, tag varchar(3) REFERENCES tags)",
        {tag: functools.partial(play, tag=tag) for tag in ("too long", "no")}, defers=True)
