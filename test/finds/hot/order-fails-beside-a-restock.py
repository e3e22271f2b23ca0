#!/usr/bin/python3
"""An order that has been shown an id after its update commits, although another client of a router writes its row meanwhile without naming it."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + """CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE deliveries (product int);
CREATE FUNCTION deliver() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = qty + 5 WHERE id = NEW.product; RETURN NULL; END';
CREATE TRIGGER deliver AFTER INSERT ON deliveries FOR EACH ROW EXECUTE FUNCTION deliver()"""


def beside(*restock: str) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper, other = Client(dsn), Client(dsn)
        for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id"):
            shopper(sql).result()
        answers = [other(sql, 0.1) for sql in restock]
        return shopper("COMMIT").result(), [answer.result() for answer in answers]
    return play


compare(SCHEMA, {
    "a subquery": beside("UPDATE stock SET qty = qty + 50 WHERE id = (SELECT 1) RETURNING qty"),
    "a range": beside("BEGIN", "UPDATE stock SET qty = qty + 50 WHERE id > 0 RETURNING qty", "COMMIT"),
    "a trigger": beside("INSERT INTO deliveries VALUES (1)"),
    "an upsert": beside("INSERT INTO stock VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET qty = stock.qty + 5 RETURNING qty"),
    "a lock": beside("BEGIN", "SELECT qty FROM stock WHERE id > 0 FOR UPDATE", "INSERT INTO orders DEFAULT VALUES", "COMMIT"),
}, defers=True)
