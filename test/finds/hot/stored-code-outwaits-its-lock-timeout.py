#!/usr/bin/python3
"""A trigger or a function gets its lock_timeout at a row of an order that has been shown an id, and only there. The order commits."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + """CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE deliveries (product int);
CREATE FUNCTION deliver() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = qty + 5 WHERE id = NEW.product; RETURN NULL; END';
CREATE TRIGGER deliver AFTER INSERT ON deliveries FOR EACH ROW EXECUTE FUNCTION deliver();
CREATE FUNCTION try() RETURNS text LANGUAGE plpgsql AS $$
    BEGIN UPDATE stock SET qty = qty + 5; RETURN 'done'; EXCEPTION WHEN lock_not_available THEN RETURN 'busy'; END $$"""


def beside(statement: str, limit: int = 50) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper, other = Client(dsn), Client(dsn)
        other(f"SET lock_timeout = {limit}").result()
        for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id"):
            shopper(sql).result()
        return other(statement).result(), shopper("COMMIT").result()
    return play


compare(SCHEMA, {
    "a trigger": beside("INSERT INTO deliveries VALUES (1)"),
    "a long timeout": beside("INSERT INTO deliveries VALUES (1)", 1500),
    "another row": beside("INSERT INTO deliveries VALUES (0)"),
    "a handler": beside("SELECT try()"),
}, defers=True)
